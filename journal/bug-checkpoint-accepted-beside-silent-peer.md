# `accept-checkpoint genesis` started a second chain beside a peer with history

**Found by** the review of open leads (a model), with a peer that ran 6266c6c or loaded for over 5 s.

**Cause.** The probe took every error for a peer without history.

**Fix.** A peer that accepts the connection must answer within 15 s, with no higher height or epoch, or with another chain id. Only a refused, unreachable or unresolved address counts as absent.

**Rejected by reasoning, not built.** Requiring an answer from every peer: a new network has none that runs.

**Cost.** A liar, or a proxy without a backend, forces a refusal.

**Tests.** `recovery::genesis_is_refused_beside_a_peer_that_accepts_the_connection_and_does_not_answer` in the `node_process` suite.
