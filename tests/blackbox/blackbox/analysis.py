"""Indexes over a history that several checks share, and the replay of its finalized chain."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate

from .clocks import ClockOffsets
from .history import History
from .ledger import Ledger, get_reported_outcome
from .payments import MAX_EXPIRY_DISTANCE_SLOTS, derive_wallet, sign_payment
from .records import FLOOD_MISBEHAVIORS, Block, BlockPayment, Fault, Payment, Sample, ValidatorSet
from .timeline import Interval, build_segments, find_flagged_intervals
from .transactions import list_entries

FLOOD_WALLET = derive_wallet(0)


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
        self.terminal_heights = sorted(history.index_terminal_headers())
        self.transactions = {
            item.id: item.transaction for item in history.submissions if item.transaction
        }
        self.entries_by_transaction = {
            key: list_entries(key, item) for key, item in self.transactions.items()
        }
        self.entries = {
            key: entry
            for items in self.entries_by_transaction.values()
            for key, entry in items.items()
        }
        self.transaction_ids = self._index_transactions()
        """The transactions of each height, in the order of execution."""
        self.ledger = Ledger(self.run.wallet_count)
        self.wrong_outcomes = list(self._replay_chain())
        self.samples: list[list[Sample]] = [[] for _ in self.run.list_servers()]
        for sample in history.samples:
            self.samples[sample.node].append(sample)
        end_ms = max((sample.answered_ms for sample in history.samples), default=self.run.end_ms)
        span = Interval(self.run.start_ms, max(end_ms, self.run.start_ms + 1))
        flagged_intervals = [
            find_flagged_intervals(history.faults, node, self.samples[node]) for node in self.nodes
        ]
        self.segments = build_segments(self.run, history.faults, span, flagged_intervals)
        self._height_reports = list(map(self._index_height_reports, self.run.list_servers()))

    def _index_transactions(self) -> dict[int, list[str]]:
        """Add each transaction to `inclusions`. A receipt locates one that has no listed row."""
        unlisted_ids: defaultdict[int, dict[int, str]] = defaultdict(dict)
        listed_ids: defaultdict[int, dict[str, None]] = defaultdict(dict)
        for height, block in self.chain.items():
            for row in block.payments:
                if row.transaction_id and row.transaction_id in self.transactions:
                    listed_ids[height][row.transaction_id] = None
                    outcome = (row.status, row.decline_code, row.operation_index)
                    self._include_header(block, row.transaction_id, *outcome)
        for receipt in self.history.receipts:
            height = receipt.headers[0].height if receipt.headers else -1
            is_unlisted = receipt.id in self.transactions and receipt.id not in self.inclusions
            if is_unlisted and height in self.chain:
                unlisted_ids[height][receipt.payment_index] = receipt.id
                code = None if receipt.outcome == "paid" else receipt.outcome
                outcome = ("declined" if code else "finalized", code, receipt.operation_index)
                self._include_header(self.chain[height], receipt.id, *outcome)
        transaction_ids: dict[int, list[str]] = {}
        for height, block in self.chain.items():
            ids = transaction_ids[height] = []
            index = sum(entry.transaction_id is None for entry in block.payments)
            remaining_ids = iter(listed_ids[height])
            while next_id := unlisted_ids[height].get(index) or next(remaining_ids, None):
                ids.append(next_id)
                index += len(self.entries_by_transaction[next_id])
        return transaction_ids

    def _include_header(
        self,
        block: Block,
        transaction_id: str,
        status: str,
        decline_code: str | None,
        operation_index: int | None,
    ) -> None:
        header = self.entries[transaction_id]
        body = (header.sender, header.recipient, "0", header.expiry_slot, header.reference)
        entry = BlockPayment(transaction_id, *body, status, decline_code, operation_index)
        self.inclusions.setdefault(transaction_id, (block, entry))

    def _replay_chain(self) -> Iterator[str]:
        """Execute the chain on `ledger`, and describe each outcome that differs."""
        for height, block in sorted(self.chain.items()):
            results = [
                (entry, self.ledger.execute_payment(entry, height))
                for entry in block.payments
                if entry.transaction_id is None
            ]
            roles = self.get_set(height)
            for key in self.transaction_ids[height]:
                outcome = self.ledger.execute_transaction(
                    key, self.transactions[key], height, roles
                )
                results.append((self.inclusions[key][1], outcome))
            for entry, outcome in results:
                if get_reported_outcome(entry) != outcome:
                    yield f"height {height} holds {entry}, but the replay gives {outcome}"

    def list_block_entries(self, height: int) -> list[tuple[str, BlockPayment]]:
        """Return the id of each payment and entry in order, with the item that has its outcome."""
        payments = self.chain[height].payments
        return [(entry.id, entry) for entry in payments if entry.transaction_id is None] + [
            (entry_id, self.inclusions[transaction_id][1])
            for transaction_id in self.transaction_ids[height]
            for entry_id in self.entries_by_transaction[transaction_id]
        ]

    def get_set(self, height: int) -> ValidatorSet:
        """Return the set of the epoch to which the block at `height` belongs."""
        sets = self.run.validator_sets
        return sets[min(bisect_left(self.terminal_heights, height), len(sets) - 1)]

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
        if payment_id in self.entries or payment_id not in self.inclusions:
            return self.entries.get(payment_id)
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
        return self.get_set(height).max_block_payments - (height in self.terminal_heights)

    def find_faults(self, node: int, kinds: frozenset[str], span: Interval) -> list[Fault]:
        """Return the faults of `kinds` that target `node` and overlap `span`."""
        return [
            fault
            for fault in (
                self.history.faults if node in self.nodes else self.history.follower_faults
            )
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
