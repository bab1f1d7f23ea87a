//! Export and import of watermarks.

use std::collections::BTreeSet;

use serde_json::json;
use slotfin_fuzz::overwrite_bytes;
use slotfin_storage::{MemoryDisk, WatermarkFile, interchange::*};
use slotfin_types::*;

use crate::fixtures::*;

const CHAIN_ID: Hash = Hash([0xab; 32]);
const WATERMARKS: Watermarks = Watermarks {
    source_round: Round(20),
    target_round: Round(23),
    proposal_slot: Slot(9),
    open_slot: None,
};

fn make_keys() -> BTreeSet<BlsPublicKey> {
    [0xc1, 0xc2].map(|byte| BlsPublicKey([byte; 96])).into()
}

fn export_document() -> String {
    encode_watermarks(CHAIN_ID, &make_keys(), WATERMARKS).unwrap()
}

#[test]
fn an_export_round_trips_with_a_bom_crlf_and_upper_case() {
    let text = format!("\u{feff}{}", export_document()).replace('\n', "\r\n").replace("c1", "C1");
    let imported = decode_watermarks(CHAIN_ID, &make_keys(), &text).unwrap();
    assert_eq!(imported, ImportedWatermarks { watermarks: WATERMARKS, validator_count: 2 });
    assert!(text.contains(r#""interchange_format_version": "5""#) && text.contains("\"0xabab"));
}

#[test]
fn a_complete_document_gives_the_maxima_of_the_own_validators() {
    let make_record = |byte: &str, slot: &str| {
        json!({
            "pubkey": format!("0x{}", byte.repeat(96)),
            "signed_blocks": [{"slot": slot, "signing_root": CHAIN_ID}, {"slot": "2"}],
            "signed_attestations": [
                {"source_epoch": "4", "target_epoch": "23"},
                {"source_epoch": "20", "target_epoch": "21"},
            ],
        })
    };
    let document = json!({
        "metadata": {"interchange_format_version": "5", "genesis_validators_root": CHAIN_ID},
        "data": [make_record("c1", "9"), make_record("c1", "3"), make_record("ff", "999")],
    });
    let imported = decode_watermarks(CHAIN_ID, &make_keys(), &document.to_string()).unwrap();
    assert_eq!(imported, ImportedWatermarks { watermarks: WATERMARKS, validator_count: 1 });
}

#[test]
fn a_refusal_names_the_field() {
    for (from, to, expected) in [
        ("\"5\"", "\"4\"", "interchange_format_version is 4"),
        ("0xab", "0xcd", "genesis_validators_root is cdab"),
        ("0xc", "0xd", "none of the 2 records"),
        ("\"23\"", "\"-1\"", "data[0].signed_attestations[0].target_epoch"),
        ("\n}", "\n}{}", "trailing characters"),
    ] {
        let text = export_document().replace(from, to);
        let message = decode_watermarks(CHAIN_ID, &make_keys(), &text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// One of the two records is always intact, so an accepted document cannot lower anything.
#[test]
fn a_mutated_document_is_refused_or_keeps_the_watermarks() {
    let mut random = make_random(1);
    for _ in 0..5_000 {
        let bytes = overwrite_bytes(&mut random, export_document().as_bytes(), 1);
        if let Ok(imported) =
            decode_watermarks(CHAIN_ID, &make_keys(), &String::from_utf8_lossy(&bytes))
        {
            assert!(imported.watermarks.target_round >= WATERMARKS.target_round);
        }
    }
}

#[test]
fn saving_only_raises_each_field() {
    let mut file = WatermarkFile::open(&open_directory(&MemoryDisk::default()).unwrap()).unwrap();
    file.save(WATERMARKS).unwrap();
    file.save(Watermarks { proposal_slot: Slot(50), ..Watermarks::default() }).unwrap();
    assert_eq!(file.get_watermarks(), Watermarks { proposal_slot: Slot(50), ..WATERMARKS });
}
