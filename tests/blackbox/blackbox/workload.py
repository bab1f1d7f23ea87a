"""Draws the payments of a run: hot keys, duplicates, double spends and invalid payments."""

from itertools import accumulate, cycle
from random import Random

from .payments import (
    MAX_EXPIRY_DISTANCE_SLOTS,
    OPENING_BALANCE,
    Wallet,
    derive_wallet,
    sign_payment,
)
from .records import Run, Submission

EXPIRY_DISTANCE_SLOTS = 15
BURST_FACTOR = 3
BURST_PERIOD_MS = 60_000
BURST_DURATION_MS = 10_000
NEW_ACCOUNT_PREFIX = "00" * 12
"""Marks the recipients that have no opening balance."""
MERCHANT_ACCOUNT = derive_wallet(3).account
RESERVED_WALLET_COUNT = 32
"""The last wallets, which only the transactions' worker uses."""
ISSUER_INDEX, COMPLIANCE_INDEX = 0, 1

ORDINARY_KINDS = frozenset({"plain", "new_recipient", "duplicate", "replay", "split"})
"""Kinds that are funded and expire late enough for retries."""
EXPECTED_REFUSALS = {
    "bad_signature": "bad_signature",
    "other_chain": "bad_signature",
    "unfunded": "insufficient_funds",
    "zero_amount": "malformed",
    "past_expiry": "expired",
    "distant_expiry": "expiry_too_far",
}
KIND_WEIGHTS = {
    "plain": 940,
    "new_recipient": 10,
    "duplicate": 20,
    "replay": 10,
    "double_spend": 4,
    "short_expiry": 10,
} | dict.fromkeys(EXPECTED_REFUSALS, 1)
KINDS = list(KIND_WEIGHTS)
CUMULATIVE_WEIGHTS = list(accumulate(KIND_WEIGHTS.values()))


def get_offered_tps(run: Run, time_ms: int) -> int:
    is_burst = (time_ms - run.start_ms + run.seed) % BURST_PERIOD_MS < BURST_DURATION_MS
    return run.tps * BURST_FACTOR if is_burst else run.tps


def derive_reserved_wallet(run: Run, index: int) -> Wallet:
    return derive_wallet(run.wallet_count - RESERVED_WALLET_COUNT + index)


class Workload:
    """The last tenth of the wallets makes only double spends, so all others stay funded."""

    def __init__(self, run: Run, worker_index: int, worker_count: int) -> None:
        self.run = run
        self.random = Random(f"workload/{run.seed}/{worker_index}")
        self.funded_count = run.wallet_count * 9 // 10
        first_spender = self.funded_count + worker_index
        first_reserved = run.wallet_count - RESERVED_WALLET_COUNT
        self.double_spenders = cycle(range(first_spender, first_reserved, worker_count))

    def draw_submissions(self, scheduled_ms: int) -> list[Submission]:
        """Return one payment, or both halves of a double spend."""
        kind = self.random.choices(KINDS, cum_weights=CUMULATIVE_WEIGHTS)[0]
        sender_index = self._draw_sender_index(kind)
        payment_count = 2 if kind == "double_spend" else 1
        return [
            self._sign_submission(kind, sender_index, scheduled_ms) for _ in range(payment_count)
        ]

    def draw_payroll(self, payment_count: int, scheduled_ms: int) -> list[Submission]:
        """Return funded payments for one request, which is not retried."""
        sender_indexes = self.random.choices(range(self.funded_count), k=payment_count)
        return [self._sign_submission("payroll", index, scheduled_ms) for index in sender_indexes]

    def draw_funded_wallet(self) -> Wallet:
        return derive_wallet(self._draw_sender_index("plain"))

    def draw_hot_wallet(self) -> Wallet:
        return derive_wallet(self._draw_hot_index())

    def _draw_hot_index(self) -> int:
        """Draw a wallet index from a log-uniform distribution: Zipf with exponent 1."""
        return int(self.funded_count ** self.random.random()) - 1

    def _draw_sender_index(self, kind: str) -> int:
        if kind == "double_spend":
            return next(self.double_spenders)
        if kind == "unfunded":
            return self.run.wallet_count + self.random.randrange(1000)
        if self.random.random() < 0.3:
            return self._draw_hot_index()
        return self.random.randrange(self.funded_count)

    def _draw_expiry_slot(self, kind: str, slot: int) -> int:
        if kind == "short_expiry":
            return slot + self.random.randrange(3)
        if kind == "past_expiry":
            return slot - 1
        if kind == "distant_expiry":
            return slot + 2 * MAX_EXPIRY_DISTANCE_SLOTS
        return min(slot + EXPIRY_DISTANCE_SLOTS, self.run.get_last_expiry_slot())

    def _sign_submission(self, kind: str, sender_index: int, scheduled_ms: int) -> Submission:
        recipient = self.draw_hot_wallet().account
        amount = self.random.randrange(1, 10_000)
        if kind == "new_recipient":
            recipient = NEW_ACCOUNT_PREFIX + self.random.randbytes(20).hex()
        elif kind == "double_spend":
            amount += OPENING_BALANCE // 2
        elif kind == "zero_amount":
            amount = 0
        expiry_slot = self._draw_expiry_slot(kind, self.run.get_slot(scheduled_ms))
        reference = self.random.randbytes(16).hex()
        fields = (derive_wallet(sender_index), recipient, amount, expiry_slot, reference)
        payment_id, payment = sign_payment(self.run.chain_id, *fields)
        if kind == "other_chain":
            payment.signature = sign_payment("11" * 32, *fields)[1].signature
        elif kind == "bad_signature":
            payment.signature = (
                f"{int(payment.signature, 16) ^ 1 << self.random.randrange(512):0128x}"
            )
        return Submission(payment_id, kind, payment, scheduled_ms, [])
