//! Tests of the planner, and of clusters of aggregators on virtual time.

mod bad_input;
mod byzantine;
mod cluster;
mod failover;
mod healthy;
mod partials;
mod planner;
mod slow_provers;
