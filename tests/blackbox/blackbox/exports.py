"""Runs the commands that export a server's data: `archive export` and `export-balances`."""

import csv
import json
from contextlib import suppress
from itertools import cycle

import msgspec

from .cluster import Cluster, sleep_until
from .followers import Followers
from .processes import CommandError, run_command
from .records import BalanceExport, Tip

ARCHIVE_INTERVAL_MS = 20_000


async def export_archive(followers: Followers, follower: int) -> None:
    archive_directory = followers.directory / "archive"
    configuration_flag = f"--config={followers.get_configuration_file(follower)}"
    command = (followers.cluster.binary, "archive", "export", archive_directory)
    await run_command(*command, configuration_flag)
    index = (archive_directory / "archive.json").read_bytes()
    followers.history.archive_tips.append(msgspec.json.decode(index, type=Tip))


async def export_archives(followers: Followers) -> None:
    """Continue one archive from each follower in turn. An export may fail during their faults."""
    run = followers.run
    times_ms = range(run.start_ms + ARCHIVE_INTERVAL_MS, run.end_ms, ARCHIVE_INTERVAL_MS)
    for time_ms, follower in zip(times_ms, cycle(run.list_followers()), strict=False):
        await sleep_until(time_ms)
        with suppress(CommandError):
            await export_archive(followers, follower)


async def verify_archive(followers: Followers) -> None:
    """Complete the archive, and verify it from genesis."""
    directory = followers.directory
    try:
        await export_archive(followers, followers.run.list_followers()[0])
        arguments = (directory / "archive", f"--genesis={directory / 'genesis.json'}")
        await run_command(followers.cluster.binary, "archive", "verify", *arguments)
    except CommandError as error:
        followers.history.errors.append(str(error))


async def export_balances(cluster: Cluster) -> None:
    """Sum all balances of a stopped node."""
    node, output_directory = cluster.list_present_nodes()[0], cluster.directory / "balances"
    flags = (f"--config={cluster.directory}/node-{node}.toml", f"--out={output_directory}")
    try:
        output = await run_command(cluster.binary, "export-balances", *flags, "--json")
    except CommandError as error:
        cluster.history.errors.append(str(error))
        return
    total = 0
    for name in ("balances.csv", "restricted.csv"):
        with (output_directory / name).open() as rows:
            total += sum(int(row["balance"]) for row in csv.DictReader(rows))
    cluster.history.balance_exports.append(BalanceExport(node, json.loads(output)["height"], total))
