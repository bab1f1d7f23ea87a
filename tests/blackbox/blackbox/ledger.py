"""A model of the ledger, by docs/ledger.md and docs/transactions.md, at each height."""

from bisect import bisect_right
from collections import Counter, defaultdict
from operator import itemgetter
from typing import Generic, NamedTuple, TypeVar

from .payments import OPENING_BALANCE
from .records import ZERO_HASH, BlockPayment, Payment, SignerSet, Transaction, ValidatorSet
from .transactions import extend_digest, get_parties, has_lane
from .workload import NEW_ACCOUNT_PREFIX

ValueT = TypeVar("ValueT")
SUPPLY_KEY = ""


class Outcome(NamedTuple):
    code: str
    operation_index: int | None = None


PAID = Outcome("paid")


class Lane(NamedTuple):
    operation_count: int = 0
    digest: str = ZERO_HASH
    last_transaction_id: str | None = None


class VersionedMap(Generic[ValueT]):
    """Values must be set in ascending order of height."""

    def __init__(self) -> None:
        self.changes: defaultdict[str, list[tuple[int, ValueT]]] = defaultdict(list)

    def get_value(self, key: str, height: int, default: ValueT) -> ValueT:
        changes = self.changes.get(key)
        if changes and (index := bisect_right(changes, height, key=itemgetter(0))):
            return changes[index - 1][1]
        return default

    def set_value(self, key: str, height: int, value: ValueT) -> None:
        changes = self.changes[key]
        if changes and changes[-1][0] == height:
            changes.pop()
        changes.append((height, value))


def get_reported_outcome(entry: BlockPayment) -> Outcome:
    is_paid = entry.status == "finalized" and entry.decline_code is None
    is_declined = entry.status == "declined" and entry.decline_code != "paid"
    code = "paid" if is_paid else entry.decline_code if is_declined else None
    return Outcome(code or "invalid", entry.operation_index)


def format_lane_key(account: str, lane: str) -> str:
    """Return the lane's path below `/v1/accounts/`."""
    return f"{account}/lanes/{lane}"


class Ledger:
    def __init__(self, wallet_count: int) -> None:
        self.opening_supply = wallet_count * OPENING_BALANCE
        self.balances = VersionedMap[int]()
        self.supplies = VersionedMap[int]()
        self.lanes = VersionedMap[Lane]()
        self.signer_sets = VersionedMap[SignerSet | None]()
        self.freezes = VersionedMap[bool]()

    def get_balance(self, account: str, height: int) -> int:
        opening_balance = 0 if account.startswith(NEW_ACCOUNT_PREFIX) else OPENING_BALANCE
        return self.balances.get_value(account, height, opening_balance)

    def get_supply(self, height: int) -> int:
        return self.supplies.get_value(SUPPLY_KEY, height, self.opening_supply)

    def get_lane(self, lane_key: str, height: int) -> Lane:
        return self.lanes.get_value(lane_key, height, Lane())

    def get_signer_set(self, account: str, height: int) -> SignerSet | None:
        return self.signer_sets.get_value(account, height, None)

    def is_frozen(self, account: str, height: int) -> bool:
        return self.freezes.get_value(account, height, False)

    def predict_payment(self, payment: Payment | BlockPayment, height: int) -> Outcome:
        signer_set = self.get_signer_set(payment.sender, height)
        if signer_set and signer_set.keys != [payment.sender]:
            return Outcome("unauthorized")
        if self.is_frozen(payment.sender, height) or self.is_frozen(payment.recipient, height):
            return Outcome("frozen")
        if self.get_balance(payment.sender, height) < int(payment.amount):
            return Outcome("insufficient_funds")
        return PAID

    def execute_payment(self, payment: BlockPayment, height: int) -> Outcome:
        if (outcome := self.predict_payment(payment, height)) == PAID:
            self._add_amount(payment.sender, height, -int(payment.amount))
            self._add_amount(payment.recipient, height, int(payment.amount))
        return outcome

    def predict_transaction(
        self, transaction: Transaction, height: int, roles: ValidatorSet
    ) -> Outcome:
        sender = transaction.sender
        if not self._is_signed(transaction, height) or not self._has_roles(
            transaction, height, roles
        ):
            return Outcome("unauthorized")
        lane = self.get_lane(format_lane_key(sender, transaction.lane), height)
        if lane[:2] != (transaction.lane_count, transaction.lane_digest):
            return Outcome("lane_conflict")
        if self.is_frozen(sender, height) and sender != roles.compliance:
            return Outcome("frozen")
        # The zero key stands for the money that does not exist.
        changes: Counter[str] = Counter()
        for index, operation in enumerate(transaction.operations):
            if not (amount := int(operation.amount or 0)):
                continue
            payer, payee = get_parties(sender, operation)
            if operation.type == "transfer" and self.is_frozen(payee, height):
                return Outcome("frozen", index)
            if payer != ZERO_HASH and self.get_balance(payer, height) + changes[payer] < amount:
                return Outcome("insufficient_funds", index)
            changes[payer] -= amount
            changes[payee] += amount
            if self.get_supply(height) - changes[ZERO_HASH] >= 2**64:
                return Outcome("supply_overflow", index)
        return PAID

    def execute_transaction(
        self, transaction_id: str, transaction: Transaction, height: int, roles: ValidatorSet
    ) -> Outcome:
        if (outcome := self.predict_transaction(transaction, height, roles)) != PAID:
            return outcome
        sender, operations = transaction.sender, transaction.operations
        for operation in operations:
            if operation.type == "set_signers":
                signer_set = SignerSet(operation.keys, operation.threshold)
                self.signer_sets.set_value(sender, height, signer_set)
            elif operation.type == "set_frozen":
                self.freezes.set_value(operation.account, height, bool(operation.is_frozen))
            else:
                amounts = (-int(operation.amount), int(operation.amount))
                for account, amount in zip(get_parties(sender, operation), amounts, strict=True):
                    if account == ZERO_HASH:
                        supply = self.get_supply(height) - amount
                        self.supplies.set_value(SUPPLY_KEY, height, supply)
                    else:
                        self._add_amount(account, height, amount)
        if has_lane(transaction):
            digest = extend_digest(transaction.lane_digest, operations)
            lane = Lane(transaction.lane_count + len(operations), digest, transaction_id)
            self.lanes.set_value(format_lane_key(sender, transaction.lane), height, lane)
        return PAID

    def _is_signed(self, transaction: Transaction, height: int) -> bool:
        sender, signers = transaction.sender, {item.key for item in transaction.signatures}
        sets = [self.get_signer_set(sender, height) or SignerSet([sender], 1)]
        sets += [
            SignerSet(item.keys, item.threshold) for item in transaction.operations if item.keys
        ]
        return signers <= {key for item in sets for key in item.keys} and all(
            len(signers.intersection(item.keys)) >= item.threshold
            and (has_lane(transaction) or item.threshold == len(item.keys))
            for item in sets
        )

    def _has_roles(self, transaction: Transaction, height: int, roles: ValidatorSet) -> bool:
        required_senders = dict.fromkeys(("mint", "burn", "seize"), roles.issuer) | {
            "set_frozen": roles.compliance
        }
        return all(
            required_senders.get(item.type, transaction.sender) == transaction.sender
            and (item.type != "seize" or self.is_frozen(item.account, height))
            for item in transaction.operations
        )

    def _add_amount(self, account: str, height: int, amount: int) -> None:
        self.balances.set_value(account, height, self.get_balance(account, height) + amount)
