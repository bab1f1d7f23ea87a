"""Writes the files of a devnet, and of one more node that joins it later."""

import json
import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path
from random import Random

from .records import LOOPBACK_IP, MEMORY_BUDGET_MIB, TRANSACTION_VERSION, Run, ValidatorSet

FOLLOWER_COUNT = 3
PUBLIC_KEY_FIELDS = ("public_key", "proof_of_possession")


@dataclass(frozen=True)
class Settings:
    binary: Path
    node_count: int
    validator_count: int
    wallet_count: int
    tps: int
    duration_s: int
    hosts: tuple[str, ...]
    """The machines that run the nodes. If it is empty, the client runs them."""
    client_address: str
    """The HOST:PORT at which `hosts` reach the client."""
    misbehavior: str | None = None
    previous_binary: Path | None = None
    """The binary that the genesis nodes run until their upgrade."""
    has_transactions: bool = False
    has_followers: bool = False
    has_discovery: bool = False

    def count_ports(self) -> int:
        """Each node and the joiner have two."""
        return 2 * (self.node_count + 1) + FOLLOWER_COUNT * self.has_followers


def write_devnet(binary: Path, flags: dict[str, object]) -> str:
    """Return the chain id."""
    arguments = [f"--{name}={value}" for name, value in flags.items()]
    output = subprocess.check_output([binary, "devnet", "--prepare-only", *arguments], text=True)
    return str(re.findall("chain id ([0-9a-f]{64})", output)[0])


def update_json_file(path: Path, **fields: object) -> None:
    path.write_text(json.dumps(json.loads(path.read_bytes()) | fields))


def generate_node_keys(
    binary: Path, key_directory: Path, index: int, address: str, key_indexes: range
) -> None:
    """Write the key file and the public file of `node-<index>`.

    A node with a fault file needs devnet keys, so the identity of `index` and the validator keys of
    `key_indexes` replace the random ones.
    """
    name, larger_devnet = f"node-{index}", key_directory / "larger-devnet"
    flags = [f"--address={address}", f"--validators={len(key_indexes)}"]
    subprocess.check_output([binary, "keygen", "node", name, f"--out={key_directory}", *flags])
    sizes = {"nodes": index + 1, "validators": max(index + 1, key_indexes.stop), "wallets": 1000}
    write_devnet(binary, {"dir": larger_devnet, **sizes})
    genesis = json.loads((larger_devnet / "genesis.json").read_bytes())
    key_files = [
        json.loads((larger_devnet / "keys" / f"node-{node}.key.json").read_bytes())
        for node in range(index + 1)
    ]
    shutil.rmtree(larger_devnet)
    secret_keys = [
        key_files[item["node"]]["validator_keys"].pop(0) for item in genesis["validators"]
    ]
    update_json_file(
        key_directory / f"{name}.key.json",
        identity_seed=key_files[index]["identity_seed"],
        validator_keys=[secret_keys[key_index] for key_index in key_indexes],
    )
    update_json_file(
        key_directory / f"{name}.public.json",
        identity=genesis["nodes"][index]["identity"],
        validators=[
            {field: genesis["validators"][key_index][field] for field in PUBLIC_KEY_FIELDS}
            for key_index in key_indexes
        ],
    )


def prepare_joiner(settings: Settings, directory: Path, api_port: int, peer_port: int) -> None:
    """`api_port` and `peer_port` are those of node 0."""
    node = settings.node_count
    name = f"node-{node}"
    configuration = (directory / "node-0.toml").read_text().replace("node-0", name)
    for port in (api_port, peer_port):
        configuration = re.sub(f'(listen = ".*):{port}"', rf'\1:{port + node}"', configuration)
    (directory / f"{name}.toml").write_text(configuration)
    (directory / "data" / name).mkdir(parents=True)
    (directory / "logs" / f"{name}.log").touch()


def keep_only_seed_peers(directory: Path, run: Run, seeds: set[int]) -> None:
    """Make each node advertise its address, and list only `seeds` as its peers."""
    for node in range(len(run.api_ports)):
        path = directory / f"node-{node}.toml"
        configuration = path.read_text()
        for peer in set(range(len(run.api_ports))) - seeds:
            entry = rf'\[\[network.peers]]\naddress = "{run.get_peer_address(peer)}"\n.*\n'
            configuration = re.sub(entry, "", configuration)
        keys = f'advertise = ["{run.get_peer_address(node)}"]\nprivate_networks = ["127.0.0.0/8"]\n'
        path.write_text(configuration.replace("[network]\n", f"[network]\n{keys}"))


def prepare_devnet(
    settings: Settings, seed: int, directory: Path, first_port: int, genesis_time_ms: int
) -> Run:
    """Only prepares the files: as the nodes' parent, this process sees their exit codes."""
    random = Random(f"stake/{seed}")
    peer_port = first_port + settings.node_count + 1
    hosts = settings.hosts or (LOOPBACK_IP,)
    flags = {
        "dir": directory,
        "seed": seed,
        "nodes": settings.node_count,
        "validators": settings.validator_count,
        "wallets": settings.wallet_count,
        "stake": f"zipf:{random.uniform(0.4, 1.0):.2f}",
        "placement": f"zipf:{random.uniform(0.1, 0.7):.2f}",
        "genesis-time-ms": genesis_time_ms,
        "hosts": ",".join(hosts),
        "listen-ip": LOOPBACK_IP if set(hosts) == {LOOPBACK_IP} else "0.0.0.0",
        "api-port": first_port,
        "peer-port": peer_port,
        "set": f"memory.budget_mib={MEMORY_BUDGET_MIB}",
    }
    protocol_version = TRANSACTION_VERSION - (settings.previous_binary is not None)
    flags["protocol-version"] = protocol_version
    chain_id = write_devnet(settings.previous_binary or settings.binary, flags)
    prepare_joiner(settings, directory, first_port, peer_port)
    genesis = json.loads((directory / "genesis.json").read_bytes())
    genesis_set = ValidatorSet([0] * (settings.node_count + 1), [], [])
    genesis_set.protocol_version = protocol_version
    for validator in genesis["validators"]:
        genesis_set.node_stakes[validator["node"]] += int(validator["stake"])
        genesis_set.validator_stakes.append(int(validator["stake"]))
        genesis_set.validator_nodes.append(validator["node"])
    version_line = subprocess.check_output([settings.binary, "--version"], text=True)
    first_follower_port = peer_port + settings.node_count + 1
    return Run(
        seed=seed,
        chain_id=chain_id,
        genesis_time_ms=genesis_time_ms,
        api_ports=list(range(first_port, peer_port)),
        validator_sets=[genesis_set],
        wallet_count=settings.wallet_count,
        tps=settings.tps,
        start_ms=genesis_time_ms,
        end_ms=genesis_time_ms + settings.duration_s * 1000,
        hosts=hosts,
        misbehavior=settings.misbehavior,
        has_transactions=settings.has_transactions,
        has_discovery=settings.has_discovery,
        has_upgrade=settings.previous_binary is not None,
        program_version=version_line.strip().removeprefix("slotfin "),
        follower_ports=list(range(first_follower_port, first_port + settings.count_ports())),
    )
