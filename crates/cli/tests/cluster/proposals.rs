//! The outcomes that the founders' commands report, against a mock node that injects a fault into each submission.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use shapeshift_node::control::{Connection, ControlRequest, Listener};
use shapeshift_node::{NodeMetrics, NodeStatus};
use shapeshift_protocol::ledger::admission::{AdmissionCommand, Proposal};
use shapeshift_protocol::ledger::{Command, Ledger};
use shapeshift_protocol::status::Status;
use shapeshift_testbed::cluster::FORMAT_VERSION;

use crate::founders::generate_genesis_keys;
use crate::harness::Workspace;

const FOUNDER_KEYS: &str = "--key founder-0.key --key founder-1.key";

/// What happens to a submitted proposal.
#[derive(Clone, Debug)]
enum Fault {
    /// It commits, and the connection fails.
    LostReply,
    /// The connection fails before it commits.
    LostRequest,
    /// This proposal with the same ID commits instead.
    Collision(Box<Proposal>),
    /// It commits, and the connection fails. From then on only the second node of this cluster directory answers.
    NodeExit(PathBuf),
}

#[derive(Clone)]
struct History {
    ledger: Ledger,
    execution_count: usize,
}

impl History {
    fn append_entry(&mut self, proposal: Option<Proposal>) {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let create_command =
            |proposal| Command::Admission(AdmissionCommand::Execute { proposal: Box::new(proposal), unix_time });
        let bytes = self.ledger.encode_entry(&Vec::from_iter(proposal.map(create_command)));
        let results = self.ledger.apply_entry(self.ledger.index + 1, &bytes).unwrap();
        self.execution_count += results.iter().filter(|(_, result)| result.is_ok()).count();
    }
}

struct MockNode {
    history: History,
    /// Replaces `history` when the ledger is synchronized.
    newer_history: Option<History>,
    /// One for each submission.
    faults: VecDeque<Fault>,
    can_synchronize: bool,
    /// A planted bug: after a collision, the ledger records the submitted action instead of the executed one.
    hides_collisions: bool,
    /// Whether a synchronization times out.
    lacks_quorum: bool,
}

impl MockNode {
    /// Returns whether the node replies.
    fn handle_submission(&mut self, proposal: Proposal) -> bool {
        let fault = self.faults.pop_front();
        match fault.clone() {
            None | Some(Fault::LostReply) => self.history.append_entry(Some(proposal)),
            Some(Fault::LostRequest) => {}
            Some(Fault::Collision(other)) => {
                self.history.append_entry(Some(*other));
                if self.hides_collisions {
                    self.history.ledger.record_execution(&proposal);
                }
            }
            Some(Fault::NodeExit(directory)) => {
                self.history.append_entry(Some(proposal));
                std::fs::rename(directory.join("node-000"), directory.join("node-001")).unwrap();
            }
        }
        !matches!(fault, Some(Fault::LostReply | Fault::LostRequest | Fault::NodeExit(_)))
    }

    fn get_status(&self) -> NodeStatus {
        let ledger = &self.history.ledger;
        let status =
            Status { is_registered: true, confirmed_ledger_index: ledger.index, ..Status::from_ledger(ledger) };
        let identity = ledger.genesis.voters[0].public_key;
        NodeStatus { identity, addresses: Vec::new(), status, metrics: NodeMetrics::default() }
    }
}

async fn serve_request(mut connection: Connection, node: &Mutex<MockNode>) -> std::io::Result<()> {
    let request = connection.read_frame().await?;
    let (reply, bytes) = {
        let mut node = node.lock().unwrap();
        match request {
            ControlRequest::GetBriefStatus | ControlRequest::GetStatus => {
                (serde_json::to_value(node.get_status())?, Vec::new())
            }
            ControlRequest::GetLedger => {
                let bytes = node.history.ledger.to_bytes();
                (bytes.len().into(), bytes)
            }
            ControlRequest::SynchronizeLedger(_) if node.can_synchronize => {
                node.history = node.newer_history.take().unwrap_or_else(|| node.history.clone());
                ((!node.lacks_quorum).into(), Vec::new())
            }
            ControlRequest::SubmitProposal(text) => match node.handle_submission(text.parse().unwrap()) {
                true => (().into(), Vec::new()),
                false => return Ok(()),
            },
            _ => return Ok(()),
        }
    };
    connection.write_frame(&Ok::<serde_json::Value, String>(reply)).await?;
    connection.write_bytes(&bytes).await
}

/// A run whose only node, in the directory `node`, is a [`MockNode`].
struct MockRun {
    workspace: Workspace,
    node: Arc<Mutex<MockNode>>,
    _runtime: tokio::runtime::Runtime,
}

impl MockRun {
    fn start() -> Self {
        let workspace = Workspace::new();
        workspace.run_successfully("prepare --output dataset");
        let (options, _) = generate_genesis_keys(&workspace);
        let mut init = workspace.build_command(&format!("init --config config.toml --dataset dataset {options}"));
        assert!(init.output().unwrap().status.success());
        workspace.write_file("node/node.json", "");
        let genesis = shapeshift_node::read_json(&workspace.get_path("genesis.json")).unwrap();
        let mut history = History { ledger: Ledger::new(Arc::new(genesis)), execution_count: 0 };
        history.append_entry(None);
        let node = MockNode {
            history,
            newer_history: None,
            faults: VecDeque::new(),
            can_synchronize: true,
            hides_collisions: false,
            lacks_quorum: false,
        };
        let node = Arc::new(Mutex::new(node));
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(async { Listener::bind(&workspace.get_path("node")).unwrap() });
        let served_node = node.clone();
        runtime.spawn(async move {
            loop {
                let _ = serve_request(listener.accept().await, &served_node).await;
            }
        });
        let run = Self { workspace, node, _runtime: runtime };
        for name in ["alice", "bob"] {
            run.workspace
                .run_successfully(&format_proposal_command(&format!("account {name} --create --api-key-file {name}")));
        }
        run
    }

    fn get_execution_count(&self) -> usize {
        self.node.lock().unwrap().history.execution_count
    }

    fn inject_faults(&self, faults: impl IntoIterator<Item = Fault>) {
        self.node.lock().unwrap().faults = faults.into_iter().collect();
    }

    /// Signs `action` without the ledger, so that a name is sealed by another founder than the account's.
    fn sign_offline(&self, action: &str) -> Proposal {
        let options = "--genesis genesis.json --key founder-2.key --key founder-1.key";
        self.workspace.run_successfully(&format!("propose {action} {options}")).trim().parse().unwrap()
    }

    /// Returns the arguments of `propose` that give the vote of `old_name`.key to a new key.
    fn prepare_replacement(&self, old_name: &str) -> String {
        let old_key = self.workspace.run_successfully(&format!("keygen --show {old_name}.key"));
        let new_key = self.workspace.run_successfully(&format!("keygen --output successor-of-{old_name}.key"));
        format!("replace-founder {old_key} {new_key}")
    }

    /// Creates the billing key `name`.key, and returns its command for one payment of alice or bob.
    fn prepare_top_up(&self, name: &str) -> String {
        let key = self.workspace.run_successfully(&format!("keygen --output {name}.key"));
        self.workspace.run_successfully(&format_proposal_command(&format!("billing-key {key} --allowance 100")));
        let account_id =
            self.node.lock().unwrap().history.ledger.metering.create_report().members[0].account_id.clone();
        format!("top-up --data-dir node --billing-key {name}.key --account {account_id} --deposit 5 --id payment")
    }

    /// Repeats `command` while its outcome is unknown. Returns whether it has succeeded, and its last messages.
    fn repeat_until_known(&self, command: &str) -> (bool, String) {
        let mut results = (0..10).map(|_| {
            let output = self.workspace.run_command(command);
            (output.status.success(), String::from_utf8(output.stderr).unwrap())
        });
        results.find(|(_, messages)| !messages.contains("is unknown")).expect("the outcome stays unknown")
    }
}

fn format_proposal_command(action: &str) -> String {
    format!("propose {action} --data-dir node {FOUNDER_KEYS}")
}

/// The model: a command and its retries execute one proposal, and succeed exactly if that is the command's own.
fn check_random_proposals(run: &MockRun) {
    let billing_key = run.workspace.run_successfully("keygen --output billing.key");
    let actions = [
        "pause",
        "resume",
        "rotation-interval 5s",
        "prices --prompt 2 --completion 3",
        "learning-rate --factor 0.5 --warmup-steps 10",
        "account alice --deposit 5",
        "account bob --deposit 5",
        "account alice --deposit 6",
        "account alice --revoke-keys",
        "top-logprobs alice --limit 3",
        "top-logprobs bob --limit 3",
        &format!("billing-key {} --allowance 100", billing_key.trim()),
    ];
    let mut rng = StdRng::seed_from_u64(1);
    for index in 0..150 {
        let [action, other_action] = [(); 2].map(|()| *actions.choose(&mut rng).unwrap());
        let id_option = if rng.random() { format!("--id payment-{index}") } else { String::new() };
        let mut faults = vec![Fault::LostRequest; 1 + index % 3];
        let has_collision = !id_option.is_empty() && rng.random();
        if has_collision {
            faults.push(Fault::Collision(run.sign_offline(&format!("{other_action} {id_option}")).into()));
        } else if rng.random() {
            faults.push(Fault::LostReply);
        }
        let description = format!("case {index}: `{action} {id_option}` with {faults:?}");
        run.inject_faults(faults);

        let expected_count = run.get_execution_count() + 1;
        let command = format_proposal_command(&format!("{action} {id_option}"));
        let (is_success, messages) = run.repeat_until_known(&command);
        assert_eq!(run.get_execution_count(), expected_count, "{description}: {messages}");
        let expected_success = !has_collision || action == other_action;
        assert_eq!(is_success, expected_success, "has_collision={has_collision}, {description}: {messages}");
        assert_eq!(messages.contains("Committed"), is_success, "{description}: {messages}");
    }
    assert_eq!(run.workspace.get_path("node/pending-proposals").read_dir().unwrap().count(), 0);
}

#[test]
fn random_proposals_with_retries_and_colliding_ids_apply_as_reported() {
    check_random_proposals(&MockRun::start());
}

#[test]
#[should_panic(expected = "has_collision=true")]
fn model_detects_a_collision_that_is_reported_as_a_success() {
    let run = MockRun::start();
    run.node.lock().unwrap().hides_collisions = true;
    check_random_proposals(&run);
}

#[test]
fn proposal_to_a_local_cluster_continues_after_the_selected_node_exits() {
    let run = MockRun::start();
    let node = json!({"port": 0, "is_vetted": true, "profile_index": 0, "has_departed": false});
    let manifest = json!({"format_version": FORMAT_VERSION, "host": "127.0.0.1", "nodes": vec![node; 3]});
    run.workspace.write_file("cluster/cluster.json", &manifest.to_string());
    std::os::unix::fs::symlink("../node", run.workspace.get_path("cluster/node-000")).unwrap();
    let (proposal, expected_count) = (run.sign_offline("account alice --deposit 5"), run.get_execution_count() + 1);
    run.inject_faults([Fault::NodeExit(run.workspace.get_path("cluster"))]);
    run.workspace.assert_exit_code(&format!("submit --data-dir cluster {proposal}"), &[0], "Committed: ");
    assert_eq!(run.get_execution_count(), expected_count);
}

#[test]
fn retry_applies_nothing_after_a_later_proposal_and_says_so() {
    let run = MockRun::start();
    run.inject_faults([Fault::LostReply]);
    run.workspace.assert_failure(&format_proposal_command("pause"), "is unknown");
    run.workspace.run_successfully(&format_proposal_command("resume"));
    run.workspace.assert_exit_code(&format_proposal_command("pause"), &[0], "Nothing new was applied");
    assert!(!run.node.lock().unwrap().history.ledger.is_paused);
    run.workspace.run_successfully(&format_proposal_command("pause"));
    assert!(run.node.lock().unwrap().history.ledger.is_paused);
}

#[test]
fn deposit_whose_id_another_account_takes_is_not_reported_as_committed() {
    let run = MockRun::start();
    run.inject_faults([Fault::Collision(run.sign_offline("account bob --deposit 5 --id order").into())]);
    let command = format_proposal_command("account alice --deposit 5 --id order");
    for _ in 0..2 {
        run.workspace.assert_failure(&command, "another action was already executed");
    }
    run.workspace.assert_failure(&command.replace("alice", "bob"), "already executed, so nothing has changed");
}

#[test]
fn usage_has_a_notice_for_a_node_that_cannot_synchronize() {
    let run = MockRun::start();
    let command = "usage --data-dir node --key founder-0.key";
    let output = run.workspace.run_command(command);
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    run.node.lock().unwrap().lacks_quorum = true;
    run.workspace.assert_exit_code(command, &[0], "Too few validators confirm");
    run.node.lock().unwrap().can_synchronize = false;
    run.workspace.assert_exit_code(command, &[0], "has not compared its ledger");
}

#[test]
fn node_that_is_behind_does_not_deny_a_committed_proposal() {
    let run = MockRun::start();
    let stale_history = run.node.lock().unwrap().history.clone();
    let top_up = run.prepare_top_up("billing");
    run.workspace.run_successfully(&top_up);
    {
        let node = &mut *run.node.lock().unwrap();
        (node.newer_history, node.can_synchronize) = (Some(std::mem::replace(&mut node.history, stale_history)), false);
    }
    run.workspace.assert_failure(&top_up, "is unknown");
    run.node.lock().unwrap().can_synchronize = true;
    run.workspace.assert_failure(&top_up, "already executed, so nothing has changed");
}

#[test]
fn pending_proposal_does_not_deny_one_that_another_node_has_committed() {
    for has_same_id in [false, true] {
        let run = MockRun::start();
        let committed = run.sign_offline("account alice --deposit 5 --id payment");
        let pending = if has_same_id { "account bob --deposit 5 --id payment" } else { "account alice --deposit 5" };
        run.inject_faults([Fault::LostRequest]);
        run.workspace.assert_failure(&format_proposal_command(pending), "is unknown");
        {
            let node = &mut *run.node.lock().unwrap();
            node.newer_history.insert(node.history.clone()).append_entry(Some(committed.clone()));
        }
        run.workspace.assert_failure(&format!("submit --data-dir node {committed}"), "so nothing has changed");
    }
}

#[test]
fn retry_of_a_top_up_with_another_billing_key_is_the_same_payment() {
    let run = MockRun::start();
    let [first, second] = ["first", "second"].map(|name| run.prepare_top_up(name));
    run.inject_faults([Fault::LostReply]);
    run.workspace.assert_failure(&first, "so does `top-up` with the same --id anywhere");
    run.workspace.assert_exit_code(&second, &[0], "Committed by an earlier attempt");
    run.workspace.assert_failure(&second, "already executed, so nothing has changed");
    run.workspace.assert_failure(&second.replace("--deposit 5", "--deposit 6"), "needs another --id");
}

#[test]
fn deposit_without_an_id_does_not_take_the_supplied_id_of_a_pending_one() {
    let run = MockRun::start();
    let deposit = format_proposal_command("account alice --deposit 5");
    let submission = format!("submit --data-dir node {}", run.sign_offline("account alice --deposit 5"));
    for first_payment in [format!("{deposit} --id payment"), submission] {
        let expected_count = run.get_execution_count() + 2;
        run.inject_faults([Fault::LostRequest]);
        run.workspace.assert_failure(&first_payment, "is unknown");
        for command in [&deposit, &first_payment] {
            run.workspace.assert_exit_code(command, &[0], "Committed: ");
        }
        assert_eq!(run.get_execution_count(), expected_count);
    }
}

#[test]
fn pending_deposit_blocks_an_equal_signed_one_only_without_its_own_id() {
    for fault in [Fault::LostRequest, Fault::LostReply] {
        let run = MockRun::start();
        let [pending, without_id, with_id] = ["", "", "--id payment"].map(|id_option| {
            format!("submit --data-dir node {}", run.sign_offline(&format!("account alice --deposit 5 {id_option}")))
        });
        let expected_count = run.get_execution_count() + 2;
        run.inject_faults([fault]);
        run.workspace.assert_failure(&pending, "is unknown");
        run.workspace.assert_failure(&without_id, "both would count");
        run.workspace.assert_exit_code(&with_id, &[0], "counts in addition to the equal one");
        run.workspace.assert_exit_code(&pending, &[0], "Committed");
        assert_eq!(run.get_execution_count(), expected_count);
    }
}

#[test]
fn file_of_equal_deposits_is_submitted_again_after_an_interruption() {
    let run = MockRun::start();
    let proposals = [(); 3].map(|()| run.sign_offline("account alice --deposit 5").to_string());
    let expected_count = run.get_execution_count() + 3;
    run.workspace.run_successfully(&format!("submit --data-dir node {}", proposals[0]));
    run.inject_faults([Fault::LostRequest]);
    run.workspace.assert_failure(&format!("submit --data-dir node {}", proposals[1]), "is unknown");
    run.workspace.run_successfully(&format!("submit --data-dir node {}", proposals.join(" ")));
    assert_eq!(run.get_execution_count(), expected_count);
}

#[test]
fn statement_prints_a_reversal_above_the_range_of_i64_in_every_format() {
    let run = MockRun::start();
    let amount = u64::MAX - 1;
    for action in
        [&format!("account alice --deposit {amount}"), "close-period", &format!("reverse-deposit alice {amount}")]
    {
        run.workspace.run_successfully(&format_proposal_command(action));
    }
    for format in ["table", "csv", "json"] {
        let text =
            run.workspace.run_successfully(&format!("statement --data-dir node --key founder-0.key --format {format}"));
        assert!(text.contains(&format!("-{amount}")), "{text}");
    }
}

#[test]
fn operator_cannot_revoke_the_invitation_of_another() {
    let run = MockRun::start();
    let invitation = run.workspace.run_successfully("invite --genesis genesis.json --operator-key voter-0.key");
    let command = format!("revoke-machine {invitation} --data-dir node --operator-key");
    run.workspace.assert_failure(&format!("{command} voter-1.key"), "not an invitation of operator");
    run.workspace.assert_exit_code(&format!("{command} voter-0.key"), &[0], "Committed");
}

#[test]
fn operator_revokes_an_invitation_before_its_first_machine_has_joined() {
    let run = MockRun::start();
    let operator = run.workspace.run_successfully("keygen --output operator.key");
    let invite = "invite --genesis genesis.json";
    let vetting = run.workspace.run_successfully(&format!("{invite} --vetted {operator} {FOUNDER_KEYS}"));
    let invitation =
        run.workspace.run_successfully(&format!("{invite} --operator-key operator.key --vetting {vetting}"));
    let command = format!("revoke-machine {invitation} --data-dir node --operator-key operator.key");
    run.workspace.assert_exit_code(&command, &[0], "Committed");
    run.workspace.assert_exit_code(&command, &[0], "already revoked");
}

const REMAINING_FOUNDER_OPTIONS: &str = "--data-dir node --key founder-1.key --key founder-2.key";

#[test]
fn account_that_was_sealed_for_earlier_founders_is_not_created() {
    let run = MockRun::start();
    let creation = "account carol --api-key-file carol";
    let outdated_proposal = run.sign_offline(creation);
    for action in [&run.prepare_replacement("founder-0"), "reseal-names"] {
        run.workspace.run_successfully(&format!("propose {action} {REMAINING_FOUNDER_OPTIONS}"));
    }
    run.workspace.assert_failure(&format!("submit --data-dir node {outdated_proposal}"), "for earlier founders");
    run.workspace.run_successfully(&format!("propose {creation} {REMAINING_FOUNDER_OPTIONS}"));
    let usage = run.workspace.run_successfully("usage --data-dir node --key successor-of-founder-0.key");
    assert!(["alice", "bob", "carol"].iter().all(|name| usage.matches(name).count() == 1), "{usage}");
}

#[test]
fn second_replacement_of_a_founder_waits_until_the_names_are_resealed() {
    let run = MockRun::start();
    let [first, second] = ["founder-0", "founder-1"]
        .map(|name| format!("propose {} {REMAINING_FOUNDER_OPTIONS}", run.prepare_replacement(name)));
    run.workspace.run_successfully(&first);
    run.workspace.assert_failure(&second, "propose reseal-names");
    run.workspace.run_successfully(&format!("propose reseal-names {REMAINING_FOUNDER_OPTIONS}"));
    run.workspace.run_successfully(&second);
}

#[test]
fn retry_of_a_deposit_applies_nothing_after_the_names_were_resealed() {
    let run = MockRun::start();
    let deposit = format!("propose account alice --deposit 5 {REMAINING_FOUNDER_OPTIONS}");
    run.inject_faults([Fault::LostReply]);
    run.workspace.assert_failure(&deposit, "is unknown");
    for action in [&run.prepare_replacement("founder-0"), "reseal-names"] {
        run.workspace.run_successfully(&format!("propose {action} {REMAINING_FOUNDER_OPTIONS}"));
    }
    let expected_count = run.get_execution_count();
    run.workspace.assert_exit_code(&deposit, &[0], "Nothing new was applied");
    assert_eq!(run.get_execution_count(), expected_count);
}

#[test]
fn deposit_to_an_unknown_account_is_not_reported_as_executed() {
    let run = MockRun::start();
    let sign_deposit = |name: &str, options: &str| {
        let proposal =
            run.workspace.run_successfully(&format!("propose account {name} --deposit 5 --id order {options}"));
        format!("submit --data-dir node {proposal}")
    };
    let original = sign_deposit("alice", &format!("--genesis genesis.json {FOUNDER_KEYS}"));
    let misspelled = sign_deposit("alcie", "--genesis genesis.json --key founder-2.key --key founder-1.key");
    run.workspace.run_successfully(&original);
    for action in ["pause", &run.prepare_replacement("founder-0"), "reseal-names"] {
        run.workspace.run_successfully(&format!("propose {action} {REMAINING_FOUNDER_OPTIONS}"));
        run.workspace.assert_failure(&misspelled, "another action was already executed");
        run.workspace.assert_failure(&original, "already executed, so nothing has changed");
    }
}

#[test]
fn replaced_founders_deposit_to_an_unknown_account_is_not_reported_as_executed() {
    let run = MockRun::start();
    let [original, misspelled] = ["alice", "alcie"].map(|name| {
        let command = format!("propose account {name} --deposit 5 --id order --genesis genesis.json {FOUNDER_KEYS}");
        format!("submit --data-dir node {}", run.workspace.run_successfully(&command))
    });
    run.workspace.run_successfully(&original);
    run.workspace.assert_failure(&misspelled, "another action was already executed");
    // An account keeps its name from before the last replacement only.
    for old_name in ["founder-0", "successor-of-founder-0"] {
        for action in [&run.prepare_replacement(old_name), "reseal-names"] {
            run.workspace.run_successfully(&format!("propose {action} {REMAINING_FOUNDER_OPTIONS}"));
        }
    }
    for command in [&misspelled, &original] {
        run.workspace.assert_failure(command, "cannot verify which account");
    }
    let [source, target] = ["node/founder-changes.txt", "founder-changes.txt"].map(|it| run.workspace.get_path(it));
    std::fs::copy(source, target).unwrap();
    for (name, expected_error) in
        [("alice", "already executed, so nothing has changed"), ("alcie", "another action was already executed")]
    {
        let keys = "--key founder-2.key --key founder-1.key";
        let proposal = run
            .workspace
            .run_successfully(&format!("propose account {name} --deposit 5 --id order --genesis genesis.json {keys}"));
        run.workspace.assert_failure(&format!("submit --data-dir node {proposal}"), expected_error);
    }
}

#[test]
fn new_founder_signs_the_resealing_if_a_second_key_is_lost() {
    let run = MockRun::start();
    let [first, second] = ["founder-0", "founder-1"].map(|name| run.prepare_replacement(name));
    run.workspace.run_successfully(&format!("propose {first} {REMAINING_FOUNDER_OPTIONS}"));
    for action in ["reseal-names", &second] {
        let proposal = run.workspace.run_successfully(&format!("propose {action} --data-dir node --key founder-2.key"));
        let output =
            run.workspace.run_command(&format!("sign --data-dir node --key successor-of-founder-0.key {proposal}"));
        let [signed, description] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(description.contains("only the author vouches"), action == "reseal-names", "{description}");
        run.workspace.run_successfully(&format!("submit --data-dir node {signed}"));
    }
}
