"""Indexes over a history that several checks share, and the replay of its finalized chain."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate
from operator import itemgetter

from .clocks import ClockOffsets
from .history import History
from .payments import MAX_EXPIRY_DISTANCE_SLOTS, OPENING_BALANCE, derive_wallet, sign_payment
from .records import FLOOD_MISBEHAVIORS, Block, BlockPayment, Fault, Payment, Sample
from .timeline import Interval, build_segments, find_flagged_intervals
from .workload import NEW_ACCOUNT_PREFIX

FLOOD_WALLET = derive_wallet(0)


class Replay:
    """Executes the chain in order, and keeps each account's balance at each height."""

    def __init__(self, chain: dict[int, Block]) -> None:
        self.balance_changes: defaultdict[str, list[tuple[int, int]]] = defaultdict(list)
        self.wrong_outcomes: list[tuple[int, BlockPayment]] = []
        for height, block in sorted(chain.items()):
            for entry in block.payments:
                amount = int(entry.amount)
                is_funded = self.get_balance(entry.sender, height) >= amount
                if entry.status != ("finalized" if is_funded else "declined"):
                    self.wrong_outcomes.append((height, entry))
                if is_funded:
                    self._add_amount(entry.sender, height, -amount)
                    self._add_amount(entry.recipient, height, amount)

    def get_balance(self, account: str, height: int) -> int:
        changes = self.balance_changes.get(account, [])
        if index := bisect_right(changes, height, key=itemgetter(0)):
            return changes[index - 1][1]
        return 0 if account.startswith(NEW_ACCOUNT_PREFIX) else OPENING_BALANCE

    def _add_amount(self, account: str, height: int, amount: int) -> None:
        balance = self.get_balance(account, height) + amount
        changes = self.balance_changes[account]
        if changes and changes[-1][0] == height:
            changes.pop()
        changes.append((height, balance))


class Analysis:
    def __init__(self, history: History) -> None:
        self.history = history
        self.run = history.run
        self.nodes = range(len(self.run.api_ports))
        self.submissions = {submission.id: submission for submission in history.submissions}
        self.chain: dict[int, Block] = {}
        """The first complete block that any node served for each height."""
        for delivery in history.deliveries:
            if delivery.source != "recipient_stream":
                self.chain.setdefault(delivery.height, history.blocks_by_digest[delivery.digest])
        self.inclusions = {
            entry.id: (block, entry) for block in self.chain.values() for entry in block.payments
        }
        self.clock_offsets = ClockOffsets(history.clock_readings)
        self.replay = Replay(self.chain)
        self.samples: list[list[Sample]] = [[] for _ in self.nodes]
        for sample in history.samples:
            self.samples[sample.node].append(sample)
        end_ms = max((sample.answered_ms for sample in history.samples), default=self.run.end_ms)
        span = Interval(self.run.start_ms, max(end_ms, self.run.start_ms + 1))
        flagged_intervals = [
            find_flagged_intervals(history.faults, node, self.samples[node]) for node in self.nodes
        ]
        self.segments = build_segments(self.run, history.faults, span, flagged_intervals)
        self._height_reports = [self._index_height_reports(node) for node in self.nodes]

    def _index_height_reports(self, node: int) -> tuple[list[int], list[int]]:
        reports = [
            (sample.answered_ms, sample.status.finalized.height)
            for sample in self.samples[node]
            if sample.status
        ]
        reports += [
            (delivery.received_ms, delivery.height)
            for delivery in self.history.deliveries
            if delivery.node == node
        ]
        reports.sort()
        maxima = accumulate((height for _, height in reports), max, initial=0)
        return [time_ms for time_ms, _ in reports], list(maxima)

    def find_payment(self, payment_id: str) -> Payment | None:
        """Return the payment that a client, or a node during its flood, signed with `payment_id`.

        A flooding node pays 1 from `FLOOD_WALLET` to itself, with the longest expiry.
        """
        if submission := self.submissions.get(payment_id):
            return submission.payment
        if payment_id not in self.inclusions:
            return None
        run, entry = self.run, self.inclusions[payment_id][1]
        slot = entry.expiry_slot - MAX_EXPIRY_DISTANCE_SLOTS
        if not any(
            run.get_slot(fault.start_ms) <= slot <= run.get_slot(fault.end_ms) + 1
            for fault in self.history.faults
            if fault.misbehavior in FLOOD_MISBEHAVIORS
        ):
            return None
        fields = (FLOOD_WALLET, FLOOD_WALLET.account, 1, entry.expiry_slot, entry.reference)
        flood_id, payment = sign_payment(run.chain_id, *fields)
        return payment if flood_id == payment_id else None

    def get_reported_height(self, node: int, before_ms: int) -> int:
        """Return the highest height that `node` reported as finalized before `before_ms`."""
        times, maxima = self._height_reports[node]
        return maxima[bisect_left(times, before_ms)]

    def get_earliest_slot(self, node: int, time_ms: int) -> int:
        """Return a lower bound on the slot of `node`'s clock at the client's `time_ms`."""
        offset = self.clock_offsets.find_range(node % len(self.run.hosts), time_ms)
        return self.run.get_slot(time_ms + offset.min_ms)

    def get_block_limit(self, height: int) -> int:
        """Return the number of payments that fit `height`. A change takes the space of one."""
        terminal_heights, sets = self.history.index_terminal_headers(), self.run.validator_sets
        epoch = sum(terminal_height < height for terminal_height in terminal_heights)
        return sets[min(epoch, len(sets) - 1)].max_block_payments - (height in terminal_heights)

    def find_faults(self, node: int, kinds: frozenset[str], span: Interval) -> list[Fault]:
        """Return the faults of `kinds` that target `node` and overlap `span`."""
        return [
            fault
            for fault in self.history.faults
            if fault.kind in kinds
            and node in fault.nodes
            and fault.start_ms <= span.end_ms
            and span.start_ms <= fault.end_ms
        ]

    def find_epoch_start_ms(self, epoch: int) -> int:
        """Return when a node first reported finality in `epoch`, or else the end of the run."""
        times = (
            sample.answered_ms
            for sample in self.history.samples
            if sample.status and sample.status.finalized.epoch >= epoch
        )
        return min(times, default=self.segments[-1].end_ms)

    def format_time(self, time_ms: int) -> str:
        return f"{(time_ms - self.run.start_ms) / 1000:.2f} s (slot {self.run.get_slot(time_ms)})"
