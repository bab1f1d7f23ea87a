# Locating invalid signatures

**Problem.** With the national traffic, in which one payment in 600 has a bad signature, a client's payment took 20 µs in the threads for submissions, and a peer's took 10. A failed batch check was bisected, and the library decodes and hashes everything again for each half.

One check with AVX-512 IFMA, in µs for each signature (Intel Xeon, best of seven):

| Signatures | 1 | 8 | 32 | 128 | 256 | 512 | 1,024 | 2,048 | 4,096 | 8,192 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| µs | 22.5 | 12.1 | 7.7 | 6.7 | 6.5 | 5.5 | 4.8 | 4.4 | 4.4 | 4.5 |

From 32 on the time is nearly linear, so halving saves nothing. A failed range is now divided into groups of 32, then 8, then 1, and the last group is not checked if all others have passed. The valid signatures are the same.

| Batch | Invalid | Bisection, µs | Groups, µs |
|--:|---|--:|--:|
| 128 | 1 in 600 | 11.1 | 9.8 |
| 512 | 1 in 600 | 18.6 | 13.5 |
| 1,000 | 1 in 600 | 23.9 | 14.3 |
| 1,024 | one | 18.6 | 13.8 |
| 512 | all | 104.4 | 49.9 |

These are the best of five alternating runs. A processor without IFMA was not measured. A check may now have 4,096 signatures instead of 1,024. The weights of clients with invalid signatures are unchanged, so they overestimate the cost.

## What failed

- **Compiler settings.** One code generation unit, fat LTO and `target-cpu=native` change these times by 0 to 7%. But `lto = "off"` makes a signature four times slower, because the library's vector helpers are then not inlined.
