"""Runs slotfin networks under load and random faults. Exits with 1 if a promise is violated."""

import argparse
import asyncio
import gc
import os
import secrets
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

import msgspec

from .analysis import Analysis
from .devnet import Settings
from .history import load_history, save_history
from .hosts import Host
from .processes import MAX_NODE_COUNT
from .records import FLOOD_MISBEHAVIORS
from .report import build_report, format_verdict
from .runner import record_history, run_host

MINIMUM_VALUES = {"runs": 1, "duration_s": 20, "nodes": 4, "wallets": 1000, "tps": 1}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="blackbox",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        epilog="SLOTFIN_BIN names the binary (default: target/release/slotfin).",
    )
    parser.add_argument("--runs", type=int, default=1, help="number of consecutive runs")
    parser.add_argument("--seed", type=int, help="seed of the first run; random if absent")
    parser.add_argument("--duration-s", type=int, default=240, help="duration of the load")
    parser.add_argument("--nodes", type=int, default=16, help="number of nodes at genesis")
    parser.add_argument("--validators", type=int, default=4096, help="number of validators")
    parser.add_argument("--wallets", type=int, default=2_000_000, help="number of funded wallets")
    parser.add_argument("--tps", type=int, default=3000, help="payments a second; bursts triple it")
    parser.add_argument("--misbehavior", choices=FLOOD_MISBEHAVIORS, help="of each Byzantine node")
    parser.add_argument("--transactions", action="store_true", help="also send transactions")
    parser.add_argument("--followers", action="store_true", help="also run three followers")
    parser.add_argument("--discovery", action="store_true", help="configure only some peers")
    parser.add_argument(
        "--previous-binary",
        type=Path,
        metavar="FILE",
        help="start with this binary at protocol version 5, upgrade each node, and activate 6",
    )
    parser.add_argument("--out", type=Path, default=Path("out/blackbox"), help="output directory")
    parser.add_argument("--recheck", type=Path, metavar="FILE", help="only check a history.msgpack")
    parser.add_argument("--hosts", nargs="+", default=[], help="machines that run the nodes")
    parser.add_argument("--client", metavar="HOST:PORT", help="the client's address, for --hosts")
    parser.add_argument("--host-index", type=int, help="be this one of --hosts, not the client")
    arguments = parser.parse_args()
    if arguments.hosts and None in (arguments.client, arguments.seed):
        parser.error("--hosts requires --client and --seed")
    local_options = (arguments.followers, arguments.discovery, arguments.previous_binary)
    if arguments.hosts and (arguments.transactions or any(local_options)):
        parser.error("--hosts excludes --transactions, --followers, --discovery, --previous-binary")
    if arguments.previous_binary and not arguments.previous_binary.is_file():
        parser.error(f"--previous-binary is {arguments.previous_binary}, which is not a file")
    if arguments.host_index not in (None, *range(len(arguments.hosts))):
        parser.error(f"--host-index is {arguments.host_index}, which is no index into --hosts")
    for name, minimum in MINIMUM_VALUES.items():
        if (value := getattr(arguments, name)) < minimum:
            parser.error(f"--{name.replace('_', '-')} is {value}, but must be at least {minimum}")
    if arguments.nodes > MAX_NODE_COUNT:
        parser.error(f"--nodes is {arguments.nodes}, but must be at most {MAX_NODE_COUNT}")
    arguments.binary = Path(os.environ.get("SLOTFIN_BIN", "target/release/slotfin")).resolve()
    if not arguments.recheck and not arguments.binary.is_file():
        parser.error(f"SLOTFIN_BIN is {arguments.binary}, which is not a file")
    return arguments


def create_run_directory(seed: int, output_directory: Path) -> Path:
    output_directory.mkdir(parents=True, exist_ok=True)
    run_directory = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=output_directory)).resolve()
    print(f"seed {seed}: running in {run_directory}", flush=True)
    return run_directory


def execute_run(settings: Settings, seed: int, output_directory: Path) -> bool:
    """Return whether the run passed. Only a failed run keeps its history and its nodes' files."""
    run_directory = create_run_directory(seed, output_directory)
    history = asyncio.run(record_history(settings, seed, run_directory))
    has_passed = False
    try:
        report = build_report(Analysis(history))
        (run_directory / "report.json").write_bytes(
            msgspec.json.format(msgspec.json.encode(report))
        )
        print(format_verdict(report), flush=True)
        has_passed = not report.violations
    finally:
        if has_passed:
            shutil.rmtree(run_directory / "devnet")
        else:
            save_history(history, run_directory / "history.msgpack")
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    # A full collection traverses every record, which would delay samples and faults.
    gc.set_threshold(10_000, 10, 1_000_000)
    if arguments.recheck:
        report = build_report(Analysis(load_history(arguments.recheck)))
        print(format_verdict(report))
        return 1 if report.violations else 0
    settings = Settings(
        arguments.binary,
        arguments.nodes,
        arguments.validators,
        arguments.wallets,
        arguments.tps,
        arguments.duration_s,
        tuple(arguments.hosts),
        arguments.client,
        arguments.misbehavior,
        arguments.previous_binary and arguments.previous_binary.resolve(),
        arguments.transactions,
        arguments.followers,
        arguments.discovery,
    )
    first_seed = secrets.randbelow(10**9) if arguments.seed is None else arguments.seed
    seeds = range(first_seed, first_seed + arguments.runs)
    if arguments.host_index is not None:
        for seed in seeds:
            host = Host(settings, seed, arguments.host_index)
            asyncio.run(run_host(host, create_run_directory(seed, arguments.out)))
        return 0
    failed_seeds = []
    for seed in seeds:
        try:
            if not execute_run(settings, seed, arguments.out):
                failed_seeds.append(seed)
        except Exception:
            print(f"FAIL seed {seed}: the run was aborted\n{traceback.format_exc()}", flush=True)
            failed_seeds.append(seed)
        gc.collect()
    pass_count = arguments.runs - len(failed_seeds)
    print(f"{pass_count} of {arguments.runs} runs passed; failed seeds: {failed_seeds or 'none'}")
    return 1 if failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
