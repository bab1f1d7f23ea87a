//! Checks the proofs of possession in genesis once for each data directory. Later starts read the
//! decoded keys from a cache, which is checked against genesis.

use anyhow::Context as _;
use slotfin_crypto::ValidatorKeys;
use slotfin_storage::{DataDirectory, ValueFile};
use slotfin_types::ChainSpec;

pub(crate) fn load_validator_keys(
    spec: &ChainSpec,
    directory: &DataDirectory,
) -> anyhow::Result<ValidatorKeys> {
    let (file, cache) = match ValueFile::<Vec<u8>>::open(directory, "validator-keys") {
        Err(error) if error.is_unreadable() => {
            tracing::warn!(%error, "starting without the cache of validator keys");
            (None, None)
        }
        opened => opened.map(|(file, cache)| (Some(file), cache))?,
    };
    if let Some(keys) = cache.and_then(|cache| ValidatorKeys::from_cache(spec, &cache)) {
        return Ok(keys);
    }
    let validators = spec.membership.validator_count();
    tracing::info!(validators, "verifying the proofs of possession in genesis");
    let keys = ValidatorKeys::new(spec).context("invalid genesis_file")?;
    file.map_or(Ok(()), |mut file| file.save_value(&keys.encode_cache()))?;
    Ok(keys)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use slotfin_crypto::NodeSecrets;
    use slotfin_storage::MemoryDisk;
    use slotfin_types::{Genesis, NodeIndex, ValidatorIndex};

    use super::*;

    fn make_spec(alter_genesis: fn(&mut Genesis)) -> ChainSpec {
        let mut genesis = Genesis::without_keys(1, [(NodeIndex(0), 1); 2]);
        let secrets = NodeSecrets::derive_devnet(NodeIndex(0), &[0, 1].map(ValidatorIndex));
        for (validator, keys) in genesis.validators.iter_mut().zip(secrets.compute_public_keys()) {
            (validator.public_key, validator.proof_of_possession) = keys;
        }
        alter_genesis(&mut genesis);
        ChainSpec::new(genesis).unwrap()
    }

    fn copy_proof(genesis: &mut Genesis) {
        genesis.validators[1].proof_of_possession = genesis.validators[0].proof_of_possession;
    }

    #[test]
    fn an_invalid_proof_of_possession_is_refused_on_every_start() {
        let spec = make_spec(copy_proof);
        let directory = DataDirectory::open(Arc::new(MemoryDisk::default()), &spec).unwrap();
        for _ in 0..2 {
            let error = format!("{:#}", load_validator_keys(&spec, &directory).unwrap_err());
            assert!(error.contains("validators[1].proof_of_possession"), "{error}");
        }
    }

    #[test]
    fn an_unreadable_cache_is_neither_needed_nor_changed() {
        let (spec, disk) = (make_spec(|_| ()), MemoryDisk::default());
        let directory = DataDirectory::open(Arc::new(disk.clone()), &spec).unwrap();
        let expected = load_validator_keys(&spec, &directory).unwrap().encode_cache();
        let used_bytes = disk.get_used_bytes();
        disk.add_bad_sector("validator-keys.0", 0).unwrap();
        assert_eq!(load_validator_keys(&spec, &directory).unwrap().encode_cache(), expected);
        assert_eq!(disk.get_used_bytes(), used_bytes);
        assert!(ValueFile::<Vec<u8>>::read_value(&disk, "validator-keys").is_err());
    }

    #[test]
    fn a_cache_is_accepted_only_unaltered_and_for_its_own_genesis() {
        let spec = make_spec(|_| ());
        let cache = ValidatorKeys::new(&spec).unwrap().encode_cache();
        assert_eq!(ValidatorKeys::from_cache(&spec, &cache).unwrap().encode_cache(), cache);
        assert!(ValidatorKeys::from_cache(&make_spec(copy_proof), &cache).is_none());
        for bit in 0..8 * cache.len() {
            let mut altered = cache.clone();
            altered[bit / 8] ^= 1 << (bit % 8);
            assert!(ValidatorKeys::from_cache(&spec, &altered).is_none(), "bit {bit}");
            assert!(ValidatorKeys::from_cache(&spec, &cache[..bit / 8]).is_none());
        }
    }
}
