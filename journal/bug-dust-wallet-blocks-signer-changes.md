# Open: one dust wallet prevents signer changes and first lanes

**Found by** a tester (a model). A wallet with a balance of 1 sent one request of 600 payments to new accounts. For about 8 minutes, all nodes then refused a signer change of compliance, and the first lane or signer set of any small wallet.

**Cause.** A lane or a signer set counts as at least two accounts. The reserve for first accounts takes only one from each sender, so they need the part of the ranked reserve that dust may fill (`admits_after_decay` in `admission/allowance.rs`). Compliance has no balance, and only the issuer is exempt. [Declined payments are charged too](bug-declined-payroll-uses-allowance.md), so the flood costs nothing.

**Fix to try.** Exempt the lanes and the signer set of compliance, and let a sender's first lane and first signer set use the reserve for first accounts.

**Test.** `known_issue_one_dust_wallet_prevents_signer_changes_and_first_lanes` in `slotfin-mempool`.
