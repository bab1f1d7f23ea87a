//! Which validator sets a genesis or a change may install.

use slotfin_aggregation::{ViabilityError, check_viability};
use slotfin_types::{ChainSpec, NodeIndex, ProverProfile};

use crate::partials::{make_even_spec, make_spec};

fn check_genesis(spec: &ChainSpec) -> Result<(), ViabilityError> {
    check_viability(&spec.genesis, None, &spec.set)
}

#[test]
fn the_documented_network_sizes_are_viable() {
    for (validator_count, node_count) in
        [(1, 1), (4_096, 1), (4_096, 4), (8_192, 16), (65_536, 256), (262_144, 496)]
    {
        assert_eq!(check_genesis(&make_even_spec(validator_count, node_count)), Ok(()));
    }
}

#[test]
fn the_placement_decides_whether_a_validator_count_is_viable() {
    assert_eq!(check_genesis(&make_even_spec(36_864, 17)), Ok(()));
    let validators = (0..36_864).map(|index| ((index / 256).min(16), 1));
    let error = check_genesis(&make_spec(17, validators, ProverProfile::Reference)).unwrap_err();
    assert!(matches!(
        error,
        ViabilityError::TooSlow { node: NodeIndex(16), validator_count: 32_768, .. }
    ));
}

#[test]
fn a_set_beyond_the_limit_may_only_improve() {
    let [better, current, worse] =
        [160_000, 180_000, 200_000].map(|validator_count| make_even_spec(validator_count, 16));
    assert!(check_genesis(&better).is_err());
    assert_eq!(check_viability(&current.genesis, Some(&current.set), &better.set), Ok(()));
    assert!(check_viability(&current.genesis, Some(&current.set), &worse.set).is_err());
}

#[test]
fn a_parameter_may_not_be_lowered_below_its_minimum() {
    let spec = make_even_spec(4, 4);
    for name in ["max_block_payments", "max_new_accounts_per_slot", "max_unexpired_ids"] {
        let mut set = spec.set.clone();
        set.parameters.set_value(name, 1).unwrap();
        let error = check_viability(&spec.genesis, Some(&spec.set), &set).unwrap_err();
        assert!(error.to_string().starts_with(&format!("{name} is 1, expected at least")));
        assert_eq!(check_viability(&spec.genesis, Some(&set), &set), Ok(()));
    }
}

#[test]
fn transactions_need_blocks_of_300_entries() {
    let spec = make_even_spec(4, 4);
    for (max_block_payments, is_viable) in [(299, false), (300, true)] {
        let mut current = spec.set.clone();
        current.parameters.max_block_payments = max_block_payments;
        assert_eq!(check_viability(&spec.genesis, None, &current), Ok(()));
        let mut activated = current.clone();
        activated.parameters.set_value("protocol_version", 6).unwrap();
        for current in [None, Some(&current)] {
            assert_eq!(check_viability(&spec.genesis, current, &activated).is_ok(), is_viable);
        }
    }
}
