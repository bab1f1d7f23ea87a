"""A worker process that sends splits, and transactions that race each other for the same state."""

import asyncio
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from random import Random

import msgspec

from .client import fetch_query, open_session
from .ledger import format_lane_key
from .load import RETRYABLE_OUTCOMES, SUBMIT_TIMEOUT_S, WAIT_MS, submit_batch
from .payments import OPENING_BALANCE, Wallet, derive_wallet, sign_payment
from .records import (
    NO_LANE,
    SLOT_MS,
    TERMINAL_STATUSES,
    ZERO_HASH,
    Answer,
    Operation,
    Query,
    Route,
    Run,
    Submission,
    Transaction,
    get_time_ms,
    write_records,
)
from .transactions import extend_digest, list_entries, sign_transaction
from .workload import (
    COMPLIANCE_INDEX,
    EXPIRY_DISTANCE_SLOTS,
    ISSUER_INDEX,
    MERCHANT_ACCOUNT,
    Workload,
    derive_reserved_wallet,
)

LANE = "01" * 16
PAYMENTS_PER_SPLIT = 100
"""The ratio of the run's rate of payments to that of splits."""
MAX_SPLIT_SIZE = 62
RETRY_INTERVAL_S = 0.25
# Indexes of reserved wallets.
VICTIM_INDEX = 2
SPENDER_INDEXES = (3, 4)
TREASURY_INDEXES = range(5, 8)
EMPLOYER_INDEXES = range(8, 16)
SIGNER_INDEXES = range(16, 22)
PAYERS_PER_EMPLOYER = 2


def build_payroll_row(index: int) -> Operation:
    """All payers of a lane derive the same row from its index."""
    recipient = derive_wallet(index % 100).account
    return Operation("transfer", recipient, amount=str(index + 1), reference=f"{index:032x}")


class TransactionWorker:
    def __init__(self, run: Run) -> None:
        self.run = run
        self.random = Random(f"transactions/{run.seed}")
        self.workload = Workload(run, worker_index=-2, worker_count=1)
        self.submissions: dict[str, Submission] = {}
        self.queries: list[Query] = []
        self.submit_session = open_session(SUBMIT_TIMEOUT_S)
        self.wait_session = open_session(WAIT_MS / 1000 + SUBMIT_TIMEOUT_S)
        self.tasks = asyncio.TaskGroup()

    async def send_load(self) -> None:
        async with self.submit_session, self.wait_session, self.tasks:
            await asyncio.sleep((self.run.start_ms - get_time_ms()) / 1000)
            await self._wait_for_activation()
            self._repeat_step(self._send_split)
            self._repeat_step(self._overdraw_account)
            self._repeat_step(self._issue_money)
            self._repeat_step(self._toggle_freeze)
            for index in TREASURY_INDEXES:
                self._repeat_step(self._rotate_signers, self._get_wallet(index))
            for index in [*EMPLOYER_INDEXES] * PAYERS_PER_EMPLOYER:
                self._repeat_step(self._pay_payroll, self._get_wallet(index))

    def _repeat_step(self, step: Callable[..., Awaitable[None]], *arguments: Wallet) -> None:
        async def repeat_until_end() -> None:
            while get_time_ms() < self.run.end_ms:
                await step(*arguments)

        self.tasks.create_task(repeat_until_end())

    async def _wait_for_activation(self) -> None:
        while get_time_ms() < self.run.end_ms:
            submission = self._sign_split("contested")
            await submit_batch(self.submit_session, self.run, self._draw_server(), [submission])
            if submission.is_acknowledged():
                return
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _send_split(self) -> None:
        submission = self._sign_split("bad_signature" if self.random.random() < 0.02 else "split")
        self.tasks.create_task(self._submit_until_decided([submission]))
        await asyncio.sleep(PAYMENTS_PER_SPLIT / self.run.tps)

    async def _pay_payroll(self, employer: Wallet) -> None:
        """Continue at the lane's position as any server reports it, in up to three transactions."""
        count, digest = await self._read_lane(employer)
        batch = []
        for _ in range(self.random.randint(1, 3)):
            indexes = range(count, count + self.random.randint(1, 4))
            rows = [build_payroll_row(index) for index in indexes]
            batch.append(self._sign_transaction(employer, rows, (count, digest)))
            count, digest = indexes.stop, extend_digest(digest, rows)
        await self._settle_batches(*self.random.choice([[batch], [[item] for item in batch]]))

    async def _overdraw_account(self) -> None:
        """Send three splits, of which the balance covers only one up to its last transfer."""
        sender, recipient = map(self._get_wallet, self.random.sample(SPENDER_INDEXES, 2))
        balance = int((await self._read_state("account", sender.account)).balance or 0)
        splits = (
            [*self._draw_transfers(3), self._build_transfer(recipient, balance * 3 // 5 + 1)]
            for _ in range(3)
        )
        await self._settle_batches(*([self._sign_transaction(sender, split)] for split in splits))

    async def _rotate_signers(self, treasury: Wallet) -> None:
        """Replace the signer set, while the outgoing keys and the account's own one try to pay."""
        wallets = {item.account: item for item in map(self._get_wallet, SIGNER_INDEXES)}
        signer_set = (await self._read_state("account", treasury.account)).signers
        signers = [treasury]
        if signer_set:
            keys = self.random.sample(signer_set.keys, signer_set.threshold)
            signers = [wallets[key] for key in keys]
        keys, threshold = sorted(self.random.sample(sorted(wallets), 2)), self.random.randint(1, 2)
        rotation = [Operation("set_signers", keys=keys, threshold=threshold)]
        all_signers = signers + [wallets[key] for key in keys[:threshold]]
        count, digest = await self._read_lane(treasury)
        next_position = (count + 1, extend_digest(digest, rotation))
        await self._settle_batches(
            [self._sign_transaction(treasury, rotation, (count, digest), all_signers)],
            [self._sign_transaction(treasury, self._draw_transfers(2), next_position, signers)],
            [self._sign_transaction(treasury, self._draw_transfers(1), None, signers[:1])],
            [self._sign_payment(treasury, MERCHANT_ACCOUNT)],
        )

    async def _issue_money(self) -> None:
        """Mint, burn and seize, beside a rival burn, an overflow and a mint without the role."""
        issuer, victim = self._get_wallet(ISSUER_INDEX), self._get_wallet(VICTIM_INDEX)
        await self._read_state("supply", "")
        position = await self._read_lane(issuer)
        amount = self.random.randrange(1, OPENING_BALANCE // 1000)
        mint = [self._build_issuance("mint", amount), *self._draw_transfers(1)]
        burn = [self._build_issuance("burn", amount // 3 + 1)]
        seizure = self._build_issuance("seize", self.random.randrange(1, 10_000))
        seizure.account = victim.account
        await self._settle_batches(
            [self._sign_transaction(issuer, mint, position)],
            [self._sign_transaction(issuer, burn, position)],
            [self._sign_transaction(issuer, [seizure])],
            [self._sign_transaction(issuer, [self._build_issuance("mint", 2**64 - 1)])],
            [self._sign_transaction(victim, [self._build_issuance("mint", amount)])],
        )

    async def _toggle_freeze(self) -> None:
        """Freeze or unfreeze an account, and pay from and to it throughout a slot."""
        victim, payer = self._get_wallet(VICTIM_INDEX), self.workload.draw_funded_wallet()
        is_frozen = (await self._read_state("account", victim.account)).is_frozen
        freeze = [Operation("set_frozen", account=victim.account, is_frozen=not is_frozen)]
        split = [*self._draw_transfers(2), self._build_transfer(victim, 1)]
        await self._settle_batches(
            [self._sign_transaction(self._get_wallet(COMPLIANCE_INDEX), freeze)],
            [self._sign_transaction(payer, split)],
            [self._sign_transaction(victim, self._draw_transfers(1))],
            [self._sign_payment(victim, MERCHANT_ACCOUNT)],
            [self._sign_payment(payer, victim.account)],
        )

    async def _settle_batches(self, *batches: list[Submission]) -> None:
        """Send each batch at a random time within a slot, and wait until it is decided."""

        async def settle_batch(batch: list[Submission]) -> None:
            await asyncio.sleep(self.random.uniform(0, SLOT_MS / 1000))
            await self._submit_until_decided(batch)
            if batch[-1].is_acknowledged():
                await self._read_state("payment", batch[-1].id, WAIT_MS)

        await asyncio.gather(*map(settle_batch, batches))

    async def _submit_until_decided(self, batch: list[Submission]) -> None:
        expiry_slot = batch[0].payment.expiry_slot
        while batch and self.run.get_slot(get_time_ms()) < expiry_slot:
            await submit_batch(self.submit_session, self.run, self._draw_server(), batch)
            outcomes = RETRYABLE_OUTCOMES | {"not_activated"}
            if batch := [item for item in batch if item.attempts[-1].outcome in outcomes]:
                await asyncio.sleep(min(2, 0.02 * 2 ** len(batch[0].attempts)))

    async def _read_state(self, route: Route, key: str, wait_ms: int = 0) -> Answer:
        """Ask random servers. The answer is empty once the load has ended."""
        session = self.wait_session if wait_ms else self.submit_session
        while get_time_ms() < self.run.end_ms:
            server = self._draw_server()
            if result := await fetch_query(session, self.run, server, route, key, wait_ms):
                self.queries.append(query := result[0])
                if query.http_status == 200 and query.answer.status in (None, *TERMINAL_STATUSES):
                    return query.answer
            await asyncio.sleep(RETRY_INTERVAL_S)
        return Answer()

    async def _read_lane(self, wallet: Wallet) -> tuple[int, str]:
        answer = await self._read_state("lane", format_lane_key(wallet.account, LANE))
        return answer.count or 0, answer.digest or ZERO_HASH

    def _draw_server(self) -> int:
        return self.random.choice(self.run.list_servers())

    def _get_wallet(self, reserved_index: int) -> Wallet:
        return derive_reserved_wallet(self.run, reserved_index)

    def _get_expiry_slot(self) -> int:
        slot = self.run.get_slot(get_time_ms())
        return min(slot + EXPIRY_DISTANCE_SLOTS, self.run.get_last_expiry_slot())

    def _build_issuance(self, operation_type: str, amount: int) -> Operation:
        reference = self.random.randbytes(16).hex()
        return Operation(operation_type, amount=str(amount), reference=reference)

    def _build_transfer(self, recipient: Wallet, amount: int) -> Operation:
        reference = self.random.randbytes(16).hex()
        return Operation("transfer", recipient.account, amount=str(amount), reference=reference)

    def _draw_transfers(self, count: int) -> list[Operation]:
        return [
            self._build_transfer(self.workload.draw_hot_wallet(), self.random.randrange(1, 10_000))
            for _ in range(count)
        ]

    def _sign_split(self, kind: str) -> Submission:
        size = MAX_SPLIT_SIZE if self.random.random() < 0.02 else self.random.randint(2, 4)
        sender = self.workload.draw_funded_wallet()
        submission = self._sign_transaction(sender, self._draw_transfers(size))
        submission.kind = kind
        if kind == "bad_signature" and submission.transaction:
            signer = submission.transaction.signatures[0]
            signer.signature = f"{int(signer.signature, 16) ^ 1 << 300:0128x}"
        return submission

    def _sign_transaction(
        self,
        sender: Wallet,
        operations: list[Operation],
        position: tuple[int, str] | None = None,
        signers: list[Wallet] | None = None,
    ) -> Submission:
        """`position` is the count and the digest of `LANE`. Equal ids share one submission."""
        lane = (LANE, *position) if position else (NO_LANE, 0, ZERO_HASH)
        transaction = Transaction(sender.account, self._get_expiry_slot(), *lane, operations)
        transaction_id = sign_transaction(self.run.chain_id, transaction, signers or [sender])
        header = list_entries(transaction_id, transaction)[transaction_id]
        submission = Submission(transaction_id, "contested", header, get_time_ms(), [], transaction)
        return self.submissions.setdefault(transaction_id, submission)

    def _sign_payment(self, sender: Wallet, recipient: str) -> Submission:
        fields = (1, self._get_expiry_slot(), self.random.randbytes(16).hex())
        payment_id, payment = sign_payment(self.run.chain_id, sender, recipient, *fields)
        submission = Submission(payment_id, "contested", payment, get_time_ms(), [])
        return self.submissions.setdefault(payment_id, submission)


async def run_worker(directory: Path) -> None:
    run = msgspec.json.decode((directory / "run.json").read_bytes(), type=Run)
    worker = TransactionWorker(run)
    await worker.send_load()
    write_records(directory / "submissions-transactions.jsonl", list(worker.submissions.values()))
    write_records(directory / "queries-transactions.jsonl", worker.queries)


if __name__ == "__main__":
    asyncio.run(run_worker(Path(sys.argv[1])))
