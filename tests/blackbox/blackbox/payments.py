"""Wallets, payment signatures and Merkle trees, as docs/api.md defines them."""

import struct
from functools import lru_cache
from hashlib import sha256
from typing import NamedTuple

from nacl.bindings import crypto_sign, crypto_sign_seed_keypair

from .records import BlockPayment, Payment

OPENING_BALANCE = 10**12
MAX_EXPIRY_DISTANCE_SLOTS = 150


class Wallet(NamedTuple):
    account: str
    secret_key: bytes


@lru_cache(maxsize=65536)
def derive_wallet(index: int) -> Wallet:
    seed = sha256(b"slotfin/devnet/wallet" + struct.pack("<Q", index)).digest()
    public_key, secret_key = crypto_sign_seed_keypair(seed)
    return Wallet(public_key.hex(), secret_key)


def encode_body(payment: Payment | BlockPayment) -> bytes:
    keys = bytes.fromhex(payment.sender + payment.recipient)
    numbers = struct.pack("<QI", int(payment.amount), payment.expiry_slot)
    return keys + numbers + bytes.fromhex(payment.reference)


def sign_payment(
    chain_id: str, wallet: Wallet, recipient: str, amount: int, expiry_slot: int, reference: str
) -> tuple[str, Payment]:
    """Return the id and the signed payment."""
    payment = Payment(wallet.account, recipient, str(amount), expiry_slot, reference, "")
    message = b"\x12slotfin/payment/v1" + bytes.fromhex(chain_id) + encode_body(payment)
    payment.signature = crypto_sign(message, wallet.secret_key)[:64].hex()
    return (struct.pack(">I", expiry_slot) + sha256(message).digest()[:28]).hex(), payment


def hash_leaf(payment: Payment, outcome_byte: int, is_entry: bool = False) -> bytes:
    """`is_entry` says that `payment` is an entry of a transaction."""
    signed_body = encode_body(payment) + bytes.fromhex(payment.signature)
    return sha256((b"\x03" if is_entry else b"\x00") + signed_body + bytes([outcome_byte])).digest()


def hash_pair(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


def compute_merkle_root(leaves: list[bytes]) -> bytes:
    level = leaves
    while len(level) > 1:
        unpaired = level[-1:] if len(level) % 2 else []
        level = [hash_pair(*pair) for pair in zip(level[::2], level[1::2], strict=False)] + unpaired
    return level[0]


def fold_branch(leaf: bytes, index: int, leaf_count: int, branch: list[str]) -> bytes | None:
    """Return the root that `branch` gives, or None if its length does not fit `index`."""
    siblings = [bytes.fromhex(sibling) for sibling in reversed(branch)]
    digest = leaf
    while leaf_count > 1:
        if index ^ 1 < leaf_count:
            if not siblings:
                return None
            sibling = siblings.pop()
            digest = hash_pair(sibling, digest) if index % 2 else hash_pair(digest, sibling)
        index, leaf_count = index // 2, (leaf_count + 1) // 2
    return None if siblings else digest
