"""Signatures, lanes and entries of transactions, as docs/transactions.md defines them."""

import struct
from hashlib import sha256

from nacl.bindings import crypto_sign

from .payments import Wallet
from .records import NO_LANE, ZERO_HASH, KeySignature, Operation, Payment, Transaction

OPERATION_KINDS = {
    "transfer": 1,
    "set_signers": 2,
    "mint": 3,
    "burn": 4,
    "set_frozen": 5,
    "seize": 6,
}
HEADER_KIND, KEY_KIND, SIGNATURE_KIND = 0, 7, 8
NO_REFERENCE = "00" * 16


def encode_operation(operation: Operation) -> bytes:
    body = bytes.fromhex(operation.recipient or operation.account or "")
    if operation.amount:
        body += struct.pack("<Q", int(operation.amount)) + bytes.fromhex(operation.reference)
    elif operation.type == "set_frozen":
        body += bytes([bool(operation.is_frozen)])
    else:
        keys = bytes.fromhex("".join(operation.keys))
        body += bytes([operation.threshold, len(operation.keys)]) + keys
    return bytes([OPERATION_KINDS[operation.type]]) + body


def extend_digest(digest: str, operations: list[Operation]) -> str:
    """Return a lane's digest after `operations`."""
    for operation in operations:
        digest = sha256(bytes.fromhex(digest) + encode_operation(operation)).hexdigest()
    return digest


def sign_transaction(chain_id: str, transaction: Transaction, wallets: list[Wallet]) -> str:
    """Set the signatures of `transaction`, and return its id."""
    signers = sorted(set(wallets))
    message = b"".join(
        [
            b"\x16slotfin/transaction/v1",
            bytes.fromhex(chain_id + transaction.sender),
            struct.pack("<I", transaction.expiry_slot),
            bytes.fromhex(transaction.lane),
            struct.pack("<Q", transaction.lane_count),
            bytes.fromhex(transaction.lane_digest),
            bytes([len(signers)]),
            *(bytes.fromhex(signer.account) for signer in signers),
            bytes([len(transaction.operations)]),
            *map(encode_operation, transaction.operations),
        ]
    )
    transaction.signatures = [
        KeySignature(signer.account, crypto_sign(message, signer.secret_key)[:64].hex())
        for signer in signers
    ]
    return (struct.pack(">I", transaction.expiry_slot) + sha256(message).digest()[:28]).hex()


def get_parties(sender: str, operation: Operation) -> tuple[str, str]:
    """Return the `sender` and the `recipient` of the entry of `operation`."""
    if operation.type == "mint":
        return ZERO_HASH, sender
    if operation.type == "seize":
        return operation.account, sender
    return sender, operation.recipient or operation.account or ZERO_HASH


def list_entries(transaction_id: str, transaction: Transaction) -> dict[str, Payment]:
    """Return the entries by id, in order. The first is the header, with `transaction_id`."""
    fields: list[tuple[Payment, bytes, int, int]] = []

    def add_entry(
        kind: int,
        parties: tuple[str, str],
        reference: str = NO_REFERENCE,
        data: bytes = b"",
        amount: str = "0",
        operation_index: int = 0,
    ) -> None:
        entry = Payment(*parties, amount, transaction.expiry_slot, reference, "")
        fields.append((entry, data.ljust(28, b"\0"), kind, operation_index))

    sender, lane_count = transaction.sender, struct.pack("<Q", transaction.lane_count)
    add_entry(HEADER_KIND, (sender, transaction.lane_digest), transaction.lane, lane_count)
    for index, item in enumerate(transaction.operations):
        data = bytes([item.threshold or bool(item.is_frozen), len(item.keys)])
        kind, parties = OPERATION_KINDS[item.type], get_parties(sender, item)
        add_entry(kind, parties, item.reference or NO_REFERENCE, data, item.amount or "0", index)
        for key in item.keys:
            add_entry(KEY_KIND, (sender, key), operation_index=index)
    for signer in transaction.signatures:
        parties, data = (signer.key, signer.signature[:64]), bytes.fromhex(signer.signature[96:])
        add_entry(SIGNATURE_KIND, parties, signer.signature[64:96], data)
    id_bytes, entries = bytes.fromhex(transaction_id), {}
    for index, (entry, data, kind, operation_index) in enumerate(fields):
        trailer = bytes([kind, index, len(fields), operation_index]) + b"txn\xff"
        entry.signature = (id_bytes[4:] + data + trailer).hex()
        digest = sha256(b"slotfin/entry/v1" + id_bytes + bytes([index])).digest()
        entries[(id_bytes[:4] + digest[:28]).hex() if index else transaction_id] = entry
    return entries


def has_lane(transaction: Transaction) -> bool:
    return transaction.lane != NO_LANE
