# Details of billing

The exact rules and measurements behind [billing](../../docs/reference/billing.md), as of 0.5.0. Measurements are of earlier builds.

## Accounts

- `--api-key-file` creates a key if the file does not exist. The ledger and the proposal hold only its hash.
- An account is created with its first key: a new name, `--api-key-file` and no `--revoke-keys`. Any other change to an
  unknown name is refused.
- A name has 1 to 64 bytes. One that differs from an account's only in case, whitespace or Unicode form (NFKC) is refused.
- With `--data-dir`, a new name that is one edit from an account's, or two from a name of eight or more characters, needs
  `--create`. Names that differ only in their numbering, as in `user2` or `team-b`, do not.
- Without `--data-dir`, the existing names are unknown, so every account but the first needs `--create`.
- A prompt's [cached tokens](serving.md#prefix-caches) cost a tenth of the prompt price, rounded up for each choice. They count toward the quota, and earn no work credit.
- A quota bounds the account's total of prompt and generated tokens.
- Two equal deposits both count. A deposit that is repeated after an [unknown outcome](operations.md#outcomes-of-proposals) counts once,
  and so do all deposits with one `--id`, such as a payment's reference. Repeat a deposit that had `--id` with that ID: without it,
  the command is a new deposit.
- `local --http` creates the account `local`, with its key in `DIR/api-key`.

The founders can delegate deposits to a **billing key**, such as a payment server's. It can only add to existing
accounts, which it names by the `account_id` in a founder's `usage --json`, up to its allowance. An allowance of 0 revokes it.
All billing keys share one set of `--id` values with the founders' deposits, but not with their other proposals.

A **treasurer** creates accounts, revokes any single API key, and reads `usage` and `statement` with its `--key`. It changes no
balance, and adds keys only to accounts that a treasurer has created, up to `--quota`. `--remove` or a replacement of a founder ends its appointment.

Its reports show an account by ID until it has run `treasury account NAME` once. It can test a guessed name, even after its removal.

## Volunteers' credit and revenue

Each charge is divided when it commits, by the revenue split of that time. Revenue goes to a machine's
[operator](../../docs/reference/operations.md#operators), stays when the machine leaves, and never decreases.

| Part | Recipients | Divided by |
| --- | --- | --- |
| `training` | Everyone with work credit, present or not | All work so far. A training token counts as three served ones |
| `serving` | The two replicas of each stage that verified the answer's last tokens | Stage weight |
| `holding` | The replicas that are available, and neither contradicted nor under a verdict | Stage weight, then equally among the stage's operators |

A stage's weight is the multiply-adds of its matrices and attention for one token, and at least about a quarter of the
average. It also weights work credit. A second machine in the same stage adds nothing to its operator's `holding` part. A part without
recipients is added to `training`. A run that a release up to 0.4.0 created keeps 100% for `training` until its founders set a split.

| Field of `usage` | Meaning |
| --- | --- |
| `share` | The volunteer's expected fraction of the next charge, if a stage's operators serve equally often |
| `revenue_per_million_tokens` | Its present rate: `share` of the price of a million generated tokens |
| `revenue` | Its earnings in whole units. The fraction counts toward the next unit |
| `unallocated_revenue` | The sum of those fractions. With the volunteers' revenues, it equals the run's revenue exactly |

| Work | Credited | Attested by |
| --- | --- | --- |
| Training | When a step is saved, to each microbatch's owner in the plan's revision that the stage's acknowledgements name | The coordinator's plan, and the majority that signed the step's digest |
| Serving | When an answer is charged | Each replica attests its result to the gateway, which chooses and submits the routes |
| Holding | While the ledger lists the replica as available | The replica's reports to the coordinator. It need not have computed an answer |

The ledger keeps replaced revisions of plans until their steps are saved, up to 64 times the stage count. Without that revision, the present plan counts.
A [verdict](verified-work.md#verdicts) on one of its machines cancels as much of the operator's past work as the stage does in 100 steps,
and its third verdict all of it. The machine's work in steps that are saved after the verdict is cancelled too.
Cancelled work shares in no further revenue.

## Statements and payouts

Period 1 starts with the run. `close-period` ends the open period when it commits, and labels it with the time at which it
was proposed, which may be at most 10 minutes ahead of the coordinator's clock. A closed period's statement never changes. Without `--period`, `statement` shows the open period.

| List | Fields |
| --- | --- |
| `members` | Requests and tokens; `opening_balance` + `deposited_amount` − `charged_amount` = `closing_balance` |
| `volunteers` | Trained and served tokens; `opening_unpaid_amount` + `revenue` − `paid_amount` = `closing_unpaid_amount` |

`payout` records up to 1,000 payments, all or none. It is refused if one exceeds its volunteer's unpaid revenue.

Mistakes and refunds are reversed in the open period, so its `deposited_amount` or `paid_amount` can be negative. A
deposit can be reversed as far as it is neither spent nor reserved.

No statement is deleted. A closing stores one row for each account and volunteer that has changed in its period, and is refused
beyond 4,194,304 rows in all. Statements that a release up to 0.4.0 has deleted stay unavailable.

`usage` and `statement` take `--format table|json|csv`, and also read a stopped run. In CSV, text that starts with `=`,
`+`, `-` or `@` is prefixed with `'`, so that a spreadsheet does not evaluate it.

A report without a notice on standard error includes everything that was committed before the command started. To show
that, the node first commits a ledger entry of its own.

## Who sees what

| Reader | Sees |
| --- | --- |
| A founder: `--key FILE`, a node that runs with a founder's key, or a local cluster's directory | Every account by name, and every volunteer |
| Any other node's `usage` and `statement` | Its own credit, rate, revenue and payouts, the prices, the revenue split and the run's revenue |
| The dashboard, `/metrics`, `status` and logs | No accounts. The dashboard lists the volunteers' work |
| A member that decodes its copy of the ledger | Each account's amounts and token counts under an opaque ID, and all volunteers' credit |

Names are encrypted for the founders' keys with libsodium sealed boxes, in proposals and in the ledger. Without one of those
keys, a guessed name cannot be tested. `sign` decrypts the name and checks that the proposal addresses no other account.

Amounts are not secret from members, open ones included, because every node applies every charge. The ledger on a
volunteer's disk shows each account's balance, quota and API key hashes, and a member can record each deposit and request as
it commits. Whoever knows one customer's deposit or the time of a request can therefore identify that account.

## Runs created by 0.1.0

The upgrade keeps accounts, balances, keys and credit, fixes each volunteer's revenue at its last value, and encrypts the
names, which also removes them from the nodes' disks. Members from before the upgrade may have kept a copy.

- If the run had accounts, `propose account` needs `--data-dir` of an upgraded node, running or stopped, to look up the name.
- An account proposal that 0.1.0 signed contains its name in plaintext. `submit` in a local cluster's directory converts
  it. Elsewhere it is refused, and has to be proposed again.
