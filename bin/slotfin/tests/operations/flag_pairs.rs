//! Each pair of flags of a command that signs has the effect of both, or is a usage error.

use std::{
    collections::HashMap,
    fs,
    sync::{Arc, Mutex},
};

use axum::http::StatusCode;
use serde_json::{Value, json};
use slotfin_client::{LanePosition, WalletKey};
use slotfin_types::{
    Hash, Height, Outcome, Slot,
    api::{LaneResponse, PaymentResponse, PaymentStatus},
};

use crate::{
    network::RETRY_FLAG,
    proxy::{Answer, Proxy, Request},
    single_node::{SingleNode, get_address},
};

const THREAD_COUNT: usize = 24;
const REFERENCE: &str = "00000000000000000000000000000abc";
/// Every mode passes these to the same code.
const COMMON_FLAGS: &str =
    "--node --chain-id --retry-timeout-s --state-dir --json --log-filter --log-format --help";

/// The result of one command.
struct Observation {
    exit_code: Option<i32>,
    output: String,
    /// The URI and the body of each request.
    requests: String,
    draft: Option<Value>,
}

impl Observation {
    fn has_submitted(&self) -> bool {
        self.requests.contains("\"signature")
    }

    /// Whether `text` is in a request, in the draft or in the output.
    fn has_text(&self, text: &str) -> bool {
        format!("{}{}{}", self.requests, json!(self.draft), self.output).contains(text)
    }

    fn has_failed_with(&self, text: &str) -> bool {
        self.exit_code != Some(0)
            && self.output.contains(text)
            && !self.has_submitted()
            && self.draft.is_none()
    }
}

struct Flag {
    /// The flag with a value that hides no effect of another flag.
    arguments: String,
    /// A value whose effect is visible, if that of `arguments` is not.
    probe_value: Option<&'static str>,
    has_effect: fn(&Observation) -> bool,
}

fn get_name(arguments: &str) -> &str {
    arguments.split(' ').next().unwrap()
}

fn get_account_text(wallet_index: u64) -> String {
    WalletKey::derive_devnet(wallet_index).get_account().to_string()
}

fn list_flags() -> Vec<Flag> {
    let create_flag = |arguments: &str, probe_value, has_effect| Flag {
        arguments: arguments.into(),
        probe_value,
        has_effect,
    };
    vec![
        create_flag("--to @7", None, |run| run.has_text(&get_account_text(7))),
        create_flag("--split @8=1", None, |run| run.has_text(&get_account_text(8))),
        create_flag("--uri slotfin:@9?amount=1", None, |run| run.has_text(&get_account_text(9))),
        create_flag("--file payroll.csv", None, |run| run.has_text(&get_account_text(10))),
        create_flag("--amount 987654321", None, |run| run.has_text("987654321")),
        create_flag(&format!("--reference {REFERENCE}"), None, |run| run.has_text(REFERENCE)),
        // A repetition pays once only if the reference is fixed too.
        create_flag("--expiry-slot 123456", None, |run| {
            run.has_text("\"expiry_slot\":123456") && run.has_text(REFERENCE)
        }),
        create_flag("--wait", None, |run| run.has_submitted() && run.has_text("wait_ms")),
        create_flag("--timeout-s 600", Some("0"), |run| {
            run.exit_code == Some(3) && run.output.contains(" 0 s")
        }),
        create_flag("--dry-run", None, |run| {
            run.output.contains("row 1: ") && !run.has_submitted() && run.draft.is_none()
        }),
        create_flag("--expected-total 5", Some("6"), |run| {
            run.has_failed_with("--expected-total is 6")
        }),
        create_flag("--key-file key.json", Some("absent.json"), |run| {
            run.has_failed_with("absent.json")
        }),
        create_flag("--from @0", Some("@1"), |run| run.has_text(&get_account_text(1))),
        create_flag("--name may", None, |run| {
            run.has_text(&LanePosition::from_name("may").lane.to_string())
        }),
        create_flag("--draft CASE.json", None, |run| run.draft.is_some() && !run.has_submitted()),
        create_flag("--valid-hours 1", None, |run| {
            run.draft.as_ref().is_some_and(|draft| {
                let get_slot = |name| draft["terms"][name].as_u64().unwrap();
                get_slot("last_expiry_slot") - get_slot("first_expiry_slot") == 900
            })
        }),
        create_flag("--signer @0", Some("@1"), |run| run.has_failed_with("the keys of --signer")),
        create_flag("--genesis genesis.json", Some("other-genesis.json"), |run| {
            run.has_failed_with("expected")
        }),
        create_flag("--checkpoint checkpoint.json", Some("absent.json"), |run| {
            run.has_failed_with("cannot load the checkpoint")
        }),
    ]
}

/// Declines each submission, so that all commands see the same chain.
async fn answer_request(request: Request, chain_id: Hash) -> Answer {
    let path = request.uri.path();
    let pending = PaymentResponse::without_block(
        request.find_id(&chain_id).unwrap_or_default(),
        PaymentStatus::Pending,
    );
    let body = match path.trim_start_matches("/v1/payments/").parse() {
        Ok(id) if request.uri.query().is_some_and(|query| query.contains("wait_ms")) => {
            let outcome = Outcome::Unauthorized;
            json!(PaymentResponse::with_block(id, outcome, Slot(1), Height(1), Hash::default()))
        }
        Ok(id) => json!(PaymentResponse::without_block(id, PaymentStatus::Unknown)),
        _ if path == "/v1/payments" => json!(pending),
        _ if path == "/v1/transactions" => json!([pending]),
        _ if path.contains("/lanes/") => json!(LaneResponse::default()),
        _ => return request.forward_to_node().await,
    };
    (StatusCode::OK, body.to_string())
}

/// The first segment of a request's path names its command.
struct CommandRunner {
    network: SingleNode,
    proxy: Proxy,
    requests: Arc<Mutex<HashMap<String, String>>>,
}

impl CommandRunner {
    fn start() -> Self {
        let network = SingleNode::start("");
        network.write_file("payroll.csv", &format!("to,amount\n{},5\n", get_address(10)));
        network.write_file("checkpoint.json", "[]");
        let mut genesis = crate::support::read_json(network.resolve_path("genesis.json"));
        genesis["genesis_time_ms"] = json!(1);
        network.write_file("other-genesis.json", &genesis.to_string());
        WalletKey::derive_devnet(0).write_file(&network.resolve_path("key.json")).unwrap();
        let requests = Arc::new(Mutex::new(HashMap::<_, String>::new()));
        let (log, chain_id) = (requests.clone(), network.get_chain_id());
        let proxy = Proxy::start(&network.api_address, async move |mut request: Request| {
            let uri = request.uri.to_string();
            let (case, route) = uri.split_at(uri.find("/v1/").unwrap());
            *log.lock().unwrap().entry(case[1..].into()).or_default() +=
                &format!("{route} {}\n", request.body);
            request.uri = route.parse().unwrap();
            answer_request(request, chain_id).await
        });
        Self { network, proxy, requests }
    }

    fn observe_command(&self, arguments: &str) -> Observation {
        let case = format!("case-{:x}", rand::random::<u64>());
        let (exit_code, output) = self.network.run_command(&format!(
            "{} {}/{case} {RETRY_FLAG} --state-dir {case}",
            arguments.replace("CASE", &case),
            self.proxy.node_flag
        ));
        let draft = fs::read_to_string(self.network.resolve_path(&format!("{case}.json")));
        let requests = self.requests.lock().unwrap().remove(&case).unwrap_or_default();
        let draft = draft.ok().map(|text| text.parse().unwrap());
        Observation { exit_code, output, requests, draft }
    }

    /// The commands in which a flag of `pair` has no effect. `None` for a usage error.
    fn check_pair(&self, command: &str, pair: [&Flag; 2]) -> Option<Vec<String>> {
        // A pair of equal flags stands for that flag alone.
        let flags = &pair[..if std::ptr::eq(pair[0], pair[1]) { 1 } else { 2 }];
        let arguments =
            flags.iter().fold(command.to_owned(), |text, flag| text + " " + &flag.arguments);
        let run = self.observe_command(&arguments);
        if run.exit_code == Some(2) {
            assert!(run.requests.is_empty() && run.draft.is_none(), "{arguments}: {}", run.output);
            return None;
        }
        let failures = flags.iter().filter_map(|flag| {
            let name = get_name(&flag.arguments);
            let probe = flag.probe_value.map(|value| {
                self.observe_command(
                    &arguments.replace(&flag.arguments, &format!("{name} {value}")),
                )
            });
            let run = probe.as_ref().unwrap_or(&run);
            (!(flag.has_effect)(run))
                .then(|| format!("{name} has no effect in `{arguments}`: {}", run.output))
        });
        Some(failures.collect())
    }

    /// Adds each pair of the other flags in its `--help` to `command`.
    fn check_command(&self, command: &str) {
        let (all_flags, help) =
            (list_flags(), self.network.run_command(&format!("{command} -h")).1);
        let names = (help.lines().filter_map(|line| line.strip_prefix("      --")))
            .map(|line| format!("--{}", get_name(line)))
            .filter(|name| {
                !format!("{COMMON_FLAGS} {command}").split(' ').any(|word| word == name)
            });
        let flags = Vec::from_iter(names.map(|name| {
            let flag = all_flags.iter().find(|flag| get_name(&flag.arguments) == name);
            flag.unwrap_or_else(|| panic!("list_flags lacks {name}"))
        }));
        let pairs = (0..flags.len())
            .flat_map(|first| (first..flags.len()).map(move |second| [first, second]));
        let (pairs, results) = (Mutex::new(pairs), Mutex::new(Vec::new()));
        let take_pair = || pairs.lock().unwrap().next();
        std::thread::scope(|scope| {
            for _ in 0..THREAD_COUNT {
                scope.spawn(|| {
                    while let Some(pair) = take_pair() {
                        let result = self.check_pair(command, pair.map(|index| flags[index]));
                        results.lock().unwrap().extend(result);
                    }
                });
            }
        });
        let results = results.into_inner().unwrap();
        assert!(!results.is_empty(), "each pair is a usage error in `{command}`");
        assert!(results.concat().is_empty(), "{}", results.concat().join("\n"));
    }
}

#[test]
fn each_pair_of_flags_of_a_single_payment_has_both_effects_or_is_refused() {
    let runner = CommandRunner::start();
    for flags in [
        "--to @2 --amount 5",
        &format!("--to @2 --amount 5 --reference {REFERENCE}"),
        "--to @2 --amount 5 --name june",
        "--uri slotfin:@2",
        &format!("--uri slotfin:@2?reference={REFERENCE}"),
    ] {
        runner.check_command(&format!("pay --devnet-wallet 0 {flags}"));
    }
}

#[test]
fn each_pair_of_flags_of_a_transaction_has_both_effects_or_is_refused() {
    let runner = CommandRunner::start();
    for command in [
        "pay --split @2=5",
        "pay --file payroll.csv --name june",
        "set-signers @0 --threshold 1 --name june",
        "issuer mint --amount 5 --name june",
        "issuer burn --amount 5 --name june",
        "issuer seize @2 --amount 5 --name june",
        "issuer freeze @2",
        "issuer unfreeze @2",
    ] {
        runner.check_command(&format!("{command} --devnet-wallet 0"));
    }
    runner.network.expect_success(
        "pay --devnet-wallet 0 --to @2 --amount 5 --name june --draft signed.json @node",
    );
    runner.check_command("draft submit signed.json");
}
