# Larger batches and groups under a heavy load

**Problem.** At 100,000 payments a second on 16 machines, [peers' batches took 11 µs of a payment's 24](payment-cpu.md#the-national-traffic), and the network 3. An origin sealed at 64 payments, and a receiver verified at most 512 together. With IFMA, [a signature takes](invalid-signature-search.md) 6.5 µs in a check of 256, and 4.4 in one of 2,048.

**Decision.** From 16,384 verified payments a second, an origin seals at its period of 25 ms or at 512 payments, and a receiver collects for 20 ms or up to 2,048. The customer's bursts stay below that rate. Around a slot's start nothing waits, as before.

Six nodes at 45,000 a second, on 32 AMD EPYC cores without IFMA. Both programs ran at the same time on the same cores, three times. The new one also has the cheaper search for invalid signatures, which affects only clients' payments.

| µs a payment | Before | After |
|---|---|---|
| Peers' batches | 22.2, 22.9, 22.9 | 21.3, 21.2, 21.6 |
| Network | 2.5, 2.8, 2.8 | 1.8, 1.9, 1.9 |
| Pool | 2.1, 2.2, 2.2 | 1.6, 1.7, 1.8 |
| Intake log | 0.9, 0.9, 0.9 | 0.7, 0.7, 0.6 |
| The whole node | 40.6, 40.2, 40.0 | 38.0, 36.6, 37.0 |
| Acknowledgement p50, ms | 71, 45, 44 | 86, 71, 72 |
| Finality p99, s | 7.4, 5.9, 6.1 | 6.1, 6.0, 5.9 |

With IFMA there is one run of each setting, at 60,000 a second on cores of varying speed. The HTTP threads, which no setting affects, show that speed.

| | Whole node, µs | HTTP, µs | Ratio |
|---|--:|--:|--:|
| Before | 18.1 | 1.67 | 10.9 |
| Larger groups alone | 20.3 | 1.99 | 10.2 |
| **And larger batches** | 15.2 | 1.55 | 9.8 |
| And at least 8 ms between writes, rejected | 19.6 | 1.89 | 10.4 |

**Cost.** Under such a load, an acknowledgement takes about 25 ms longer.

**Test.** `only_a_heavy_load_is_verified_and_sealed_in_longer_periods`.
