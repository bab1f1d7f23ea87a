//! Flat aggregators that fail under load, for comparison with the proof tree.
//!
//! Each [`Baseline`] replaces only the aggregator of a real node. None contains a failure: it
//! follows a simple policy, pays the prover's cost, and works on a small network. The `slotfin`
//! binary does not link this crate. `docs/load-failures.md` has the results.

mod baseline;
mod cases;
mod flat;
mod interceptor;
mod lane;
mod pool;
mod switch;

pub use baseline::{Baseline, BaselineSchedule};
pub use cases::{Case, build_scenario};
