//! Tests of the planner, and of clusters of aggregators on virtual time.

mod bad_input;
mod byzantine;
mod cluster;
mod early_leaves;
mod failover;
mod faulty_provers;
mod healthy;
mod known_attacks;
mod known_issues;
mod large_networks;
mod partials;
mod plan_tasks;
mod planner;
mod reconnections;
mod slow_provers;
mod uplinks;
mod viability;
