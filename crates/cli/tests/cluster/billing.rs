//! Accounts, deposits, revenue shares, statements and payouts.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};
use shapeshift_network::LinkConditions;
use shapeshift_node::control::{ControlClient, ControlRequest};

use crate::harness::{
    NodeEntry, Process, Workspace, allocate_address, copy_directory, is_running, send_signal, snapshot_directory,
    wait_for, wait_until,
};
use crate::released_data::{extract_fixture, request_completion, send_http_request};

fn spawn_serving_cluster(workspace: &Workspace, options: &str) -> (Process, SocketAddr) {
    let address = allocate_address();
    let local = workspace.spawn_process(&format!("local --data-dir cluster --keep-running --http {address} {options}"));
    wait_until("the API key", || workspace.get_path("cluster/api-key").exists());
    workspace.read_nodes().iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    (local, address)
}

/// Returns once training has ended and `alice` has the key in `alice.key` and a balance of 100,000.
fn start_cluster() -> (Workspace, Process, SocketAddr) {
    let workspace = Workspace::new();
    let (local, address) = spawn_serving_cluster(&workspace, "--config config.toml --steps 5");
    workspace.wait_for_status("cluster", |status| status["saved_step"] == 5);
    workspace.run_successfully("propose account alice --api-key-file alice.key --deposit 100000 --data-dir cluster");
    (workspace, local, address)
}

fn query_report(workspace: &Workspace, command: &str) -> Value {
    serde_json::from_str(&workspace.run_successfully(&format!("{command} --data-dir cluster --json"))).unwrap()
}

fn list_fields(rows: &Value, field: &str) -> Vec<Value> {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

fn find_row(rows: &Value, field: &str, value: &str) -> Option<Value> {
    rows.as_array().unwrap().iter().find(|row| row[field] == value).cloned()
}

fn get_balance(workspace: &Workspace, member: &str) -> Value {
    find_row(&query_report(workspace, "usage")["members"], "member", member).unwrap()["balance"].clone()
}

fn read_api_key(workspace: &Workspace) -> String {
    std::fs::read_to_string(workspace.get_path("alice.key")).unwrap().trim().to_owned()
}

/// Returns the usage report once `alice` has been charged for one more answer.
fn purchase_answer(workspace: &Workspace, address: SocketAddr) -> Value {
    let previous_revenue = query_report(workspace, "usage")["revenue"].clone();
    let response = request_completion(address, &read_api_key(workspace));
    assert!(response.contains(" 200 OK"), "{response}");
    let is_settled =
        |usage: &Value| usage["revenue"] != previous_revenue && usage["members"][0]["reserved_tokens"] == 0;
    wait_for("the charge", || Some(query_report(workspace, "usage")).filter(is_settled))
}

/// Founders 1 and 2 propose and sign without a node. Returns the proposal and what the signer was shown.
fn sign_offline(workspace: &Workspace, action: &str) -> (String, String) {
    let options = "--genesis cluster/genesis.json --key cluster/founders/founder";
    let proposal = workspace.run_successfully(&format!("propose {action} {options}-1.key"));
    let output = workspace.run_command(&format!("sign {options}-2.key {proposal}"));
    [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap()).into()
}

fn list_files_with_name(workspace: &Workspace, directory: &str) -> Vec<std::path::PathBuf> {
    let files = snapshot_directory(&workspace.get_path(directory)).into_iter();
    files.filter(|(_, bytes)| bytes.windows(5).any(|window| window == b"alice")).map(|(path, _)| path).collect()
}

#[test]
fn repeated_deposit_counts_once_after_unknown_outcome_and_twice_after_success() {
    let (workspace, _local, _) = start_cluster();
    let coordinator_identity =
        workspace.wait_for_status("cluster", |status| status["coordinator"].is_string())["coordinator"].clone();
    let (coordinators, followers): (Vec<_>, Vec<_>) =
        workspace.read_stage_nodes(0).into_iter().partition(|node| node.identity == coordinator_identity);
    let sign_submission = || {
        format!(
            "submit --data-dir {} {}",
            coordinators[0].data_dir,
            sign_offline(&workspace, "account alice --deposit 20").0
        )
    };
    let [deposit, interrupted_deposit] =
        [300, 1].map(|amount| format!("propose account alice --deposit {amount} --data-dir cluster"));
    let expiring_deposit = "propose account alice --deposit 4000 --expires-in 20s --data-dir cluster".to_owned();
    let commands = [deposit.clone(), sign_submission(), expiring_deposit, interrupted_deposit];

    // Five of the nine validators remain, which is no quorum.
    let paused_nodes = [&followers[..], &workspace.read_stage_nodes(1)[..2]].concat();
    paused_nodes.iter().for_each(|node| send_signal(node.pid, Signal::STOP));
    let mut processes = commands.each_ref().map(|command| workspace.spawn_process(command));
    wait_until("a submission of each deposit", || {
        workspace.get_path("cluster/pending-proposals").read_dir().is_ok_and(|entries| entries.count() == 3)
            || !processes[3].read_output().is_empty()
    });
    send_signal(processes[3].get_id(), Signal::KILL);
    let exit_statuses = processes.each_mut().map(Process::wait_for_exit);
    paused_nodes.iter().for_each(|node| send_signal(node.pid, Signal::CONT));
    assert!(exit_statuses.iter().all(|exit_status| !exit_status.success()));
    workspace.run_successfully("propose prices --prompt 2 --completion 2 --data-dir cluster");
    // Whether or not the coordinator's own copy survives, this one commits after the failure was reported.
    workspace.run_command(&commands[1].replace(&coordinators[0].data_dir, &followers[0].data_dir));

    let replacement = workspace.run_command(&sign_submission());
    let repetitions = commands.each_ref().map(|command| workspace.run_command(command));
    assert_eq!(get_balance(&workspace, "alice"), 104_321);
    assert!(repetitions.iter().all(|output| output.status.success()), "{repetitions:?}");
    assert!(String::from_utf8_lossy(&replacement.stderr).contains("both would count"), "{replacement:?}");
    for process in &processes[..3] {
        assert!(process.read_output().contains("is unknown"), "{}", process.read_output());
    }
    assert!(processes[2].read_output().contains("expired"));

    workspace.run_successfully(&deposit);
    [(); 2].map(|()| workspace.spawn_process(&deposit)).iter_mut().for_each(Process::wait_for_success);
    workspace.run_successfully(&format!("{deposit} --id transfer-1"));
    workspace.assert_failure(&format!("{deposit} --id transfer-1"), "already executed");
    assert_eq!(get_balance(&workspace, "alice"), 104_321 + 4 * 300);
}

#[test]
fn misspelled_name_neither_creates_nor_changes_account() {
    let (workspace, _local, address) = start_cluster();
    for options in ["Alice --revoke-keys", "ALICE --deposit 5", "Alice --api-key-file other.key"] {
        workspace.assert_failure(&format!("propose account {options} --data-dir cluster"), "\"alice\"");
        let (proposal, _) = sign_offline(&workspace, &format!("account {options}"));
        workspace.assert_failure(&format!("submit --data-dir cluster {proposal}"), "only in case");
    }
    for options in ["", "--deposit 5", "--quota 5", "--revoke-keys", "--revoke-keys --api-key-file other.key"] {
        workspace.assert_failure(&format!("propose account alcie {options} --data-dir cluster"), "no account");
    }
    workspace
        .assert_failure("propose account alcie --revoke-keys --api-key-file new.key --data-dir cluster", "no account");
    workspace
        .assert_failure("propose account alcie --api-key-file new.key --deposit 5 --data-dir cluster", "[\"alice\"]");
    assert!(!workspace.get_path("new.key").exists() && workspace.get_path("other.key").exists());
    assert_eq!(list_fields(&purchase_answer(&workspace, address)["members"], "member"), ["alice", "local"]);

    let (proposal, description) = sign_offline(&workspace, "account alice --revoke-keys");
    assert!(description.contains("account \"alice\": revoke its API keys"), "{description}");
    workspace.run_successfully(&format!("submit --data-dir cluster {proposal}"));
    wait_until("the revocation", || request_completion(address, &read_api_key(&workspace)).contains(" 401 "));

    workspace.run_successfully("propose account alize --create --api-key-file new.key --deposit 5 --data-dir cluster");
    assert_eq!(get_balance(&workspace, "alize"), 5);

    let (proposal, _) = sign_offline(&workspace, "account alcie --api-key-file other.key --deposit 7");
    workspace.assert_failure(&format!("submit --data-dir cluster {proposal}"), "--create");
    let (proposal, _) = sign_offline(&workspace, "account alcie --create --api-key-file other.key --deposit 7");
    workspace.run_successfully(&format!("submit --data-dir cluster {proposal}"));
    assert_eq!(get_balance(&workspace, "alcie"), 7);
}

#[test]
fn reversals_correct_a_deposit_and_a_payout_of_a_closed_period() {
    let (workspace, _local, address) = start_cluster();
    workspace.run_successfully("propose prices --prompt 1000 --completion 1000 --data-dir cluster");
    let volunteer = purchase_answer(&workspace, address)["volunteers"][0].clone();
    let (identity, balance) = (volunteer["identity"].as_str().unwrap(), get_balance(&workspace, "alice"));
    for action in [&format!("payout {identity}=3"), "close-period"] {
        workspace.run_successfully(&format!("propose {action} --data-dir cluster"));
    }
    let closed_statement = query_report(&workspace, "statement --period 1");
    workspace
        .assert_failure("propose reverse-deposit alice 100000 --data-dir cluster", &format!("balance of {balance}"));
    workspace.assert_failure("propose reverse-deposit alcie 1 --data-dir cluster", "no account");
    workspace.assert_failure(&format!("propose reverse-payout {identity}=4 --data-dir cluster"), "payouts of 3");
    let (proposal, description) = sign_offline(&workspace, "reverse-deposit alice 500");
    assert!(description.contains("reverse a deposit of 500 to account \"alice\""), "{description}");
    workspace.run_successfully(&format!("submit --data-dir cluster {proposal}"));
    workspace.run_successfully(&format!("propose reverse-payout {identity}=3 --data-dir cluster"));

    assert_eq!(get_balance(&workspace, "alice"), balance.as_u64().unwrap() - 500);
    assert_eq!(query_report(&workspace, "statement --period 1"), closed_statement);
    let statement = query_report(&workspace, "statement");
    let row = find_row(&statement["volunteers"], "identity", identity).unwrap();
    assert_eq!([&statement["members"][0]["deposited_amount"], &row["paid_amount"]], [-500, -3]);
    assert_eq!(row["closing_unpaid_amount"], volunteer["unpaid_amount"]);
    assert!(workspace.run_successfully("statement --format csv --data-dir cluster").contains(",-500,"));
}

#[test]
fn usage_on_a_reconnected_node_includes_the_deposits_that_it_missed() {
    let workspace = Workspace::new();
    let (_local, _) = spawn_serving_cluster(&workspace, "--config config.toml --steps 1 --link 100mbit,100ms");
    workspace.wait_for_status("cluster", |status| status["saved_step"] == 1);
    let node = workspace.read_stage_nodes(1).remove(2);
    let command = format!("usage --json --data-dir {} --key cluster/founders/founder-2.key", node.data_dir);
    // The node has then confirmed a ledger without the deposit.
    workspace.run_successfully(&command);
    let set_partition = |partition| {
        let request = ControlRequest::SetLinkConditions(LinkConditions { partition, ..LinkConditions::default() });
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(ControlClient::query_node::<()>(node.data_dir.as_ref(), &request)).unwrap();
    };
    set_partition(1);
    workspace.run_successfully("propose account local --deposit 7 --data-dir cluster");
    let expected_balance = get_balance(&workspace, "local");
    let mut usage = workspace.spawn_process(&command);
    std::thread::sleep(std::time::Duration::from_millis(500));
    set_partition(0);
    usage.wait_for_success();
    let output = usage.read_output();
    assert!(output.contains(&expected_balance.to_string()) || output.contains("may be outdated"), "{output}");
}

#[test]
fn volunteer_sees_only_own_credit_and_no_customer_name() {
    let (workspace, _local, address) = start_cluster();
    let usage = purchase_answer(&workspace, address);
    let has_credit = |identity: &str| find_row(&usage["volunteers"], "identity", identity).is_some();
    let node = workspace.read_stage_nodes(1).into_iter().find(|node| has_credit(&node.identity)).unwrap();
    for command in ["usage", "statement"] {
        let report = workspace.query_json(command, &node.data_dir).unwrap();
        assert_eq!(report["members"], json!([]));
        assert_eq!(list_fields(&report["volunteers"], "identity"), [node.identity.as_str()]);
        let has_note = |options: &str| {
            let output =
                workspace.run_command(&format!("{command} --format csv --data-dir {} {options}", node.data_dir));
            String::from_utf8_lossy(&output.stderr).contains("omits all accounts and all other volunteers")
        };
        assert_eq!(["", "--key cluster/founders/founder-2.key"].map(has_note), [true, false]);
    }
    let remainder = &usage["unallocated_revenue"];
    for (command, expected) in
        [("usage", format!(": {remainder};")), ("statement", format!(": opening 0, closing {remainder}\n"))]
    {
        let table = workspace.run_successfully(&format!("{command} --data-dir cluster"));
        assert!(table.contains(&format!("remainder{expected}")) && table.contains("\n account "), "{table}");
    }
    let command = format!("usage --data-dir {} --key", node.data_dir);
    wait_until("the account", || {
        workspace.run_successfully(&format!("{command} cluster/founders/founder-2.key")).contains("alice")
    });
    workspace.assert_failure(&format!("{command} {}/identity.key", node.data_dir), "is not a founder");

    assert_eq!(list_files_with_name(&workspace, "cluster").first(), None);
    assert!(!workspace.run_successfully("status --json --data-dir cluster").contains("alice"));
    for path in ["/", "/overview.json", "/metrics"] {
        let response = send_http_request(address, &format!("GET {path} HTTP/1.0\r\nHost: {address}\r\n\r\n"));
        assert!(response.contains(" 200 OK") && !response.contains("alice"), "{response}");
    }
}

#[test]
fn earned_revenue_is_fixed_and_statements_record_payouts() {
    let (workspace, _local, address) = start_cluster();
    workspace.run_successfully("propose prices --prompt 1000 --completion 1000 --data-dir cluster");
    let first_usage = purchase_answer(&workspace, address);
    let token = workspace.run_successfully("invite --data-dir cluster --count 1");
    let _joiner = workspace.spawn_process(&format!("node --data-dir joiner --listen 127.0.0.1:0 --invite {token}"));
    let joiner = workspace.wait_for_available_replica("joiner")["identity"].as_str().unwrap().to_owned();
    workspace.run_successfully("propose extend --steps 1000000 --data-dir cluster");
    wait_for("the joiner's credit", || find_row(&query_report(&workspace, "usage")["volunteers"], "identity", &joiner));
    workspace.run_successfully("propose end-training --data-dir cluster");
    let list_earnings = |report: &Value| -> Vec<(String, u64)> {
        let parse_row = |row: &Value| (row["identity"].as_str().unwrap().to_owned(), row["revenue"].as_u64().unwrap());
        report["volunteers"].as_array().unwrap().iter().map(parse_row).filter(|(_, revenue)| *revenue > 0).collect()
    };
    let earnings = list_earnings(&first_usage);
    assert_eq!(list_earnings(&query_report(&workspace, "usage")), earnings);

    workspace.run_successfully("propose close-period --data-dir cluster");
    let first_statement = query_report(&workspace, "statement --period 1");
    assert_eq!(list_earnings(&first_statement), earnings);
    let (identity, amount) = &earnings[0];
    workspace.run_successfully(&format!("propose payout {identity}={amount} --data-dir cluster"));
    workspace.assert_failure(&format!("propose payout {identity}=1 --data-dir cluster"), "unpaid revenue of 0");
    workspace.run_successfully("propose account alice --deposit 7 --data-dir cluster");
    let usage = purchase_answer(&workspace, address);

    assert_eq!(query_report(&workspace, "statement --period 1"), first_statement);
    let statement = query_report(&workspace, "statement");
    let get_amount = |report: &Value, field: &str| report[field].as_u64().unwrap();
    let revenue = get_amount(&usage, "revenue") - get_amount(&first_usage, "revenue");
    let account = &statement["members"][0];
    assert_eq!(
        ["deposited_amount", "charged_amount", "request_count"].map(|field| get_amount(account, field)),
        [7, revenue, 1]
    );
    let row = find_row(&statement["volunteers"], "identity", identity).unwrap();
    assert_eq!(["opening_unpaid_amount", "paid_amount"].map(|field| get_amount(&row, field)), [*amount; 2]);
    assert_eq!(row["closing_unpaid_amount"], row["revenue"]);
    let earned_amount: u64 = list_earnings(&statement).iter().map(|(_, amount)| amount).sum();
    assert_eq!(
        earned_amount + get_amount(&statement, "closing_unallocated_revenue"),
        revenue + get_amount(&statement, "opening_unallocated_revenue")
    );
    workspace.assert_failure("statement --period 3 --data-dir cluster", "periods 1 to 2");
}

/// Returns each volunteer's increase of `field` between two usage reports, by identity.
fn compute_increases(before: &Value, after: &Value, field: &str) -> BTreeMap<String, u64> {
    let compute_increase = |row: &Value| {
        let identity = row["identity"].as_str().unwrap();
        let previous = find_row(&before["volunteers"], "identity", identity).and_then(|row| row[field].as_u64());
        (identity.to_owned(), row[field].as_u64().unwrap().checked_sub(previous.unwrap_or(0)).unwrap())
    };
    after["volunteers"].as_array().unwrap().iter().map(compute_increase).collect()
}

#[test]
fn hosts_earn_by_the_revenue_split_after_training_has_ended() {
    let (workspace, _local, address) = start_cluster();
    workspace.run_successfully("propose prices --prompt 1000 --completion 1000 --data-dir cluster");
    let identity = crate::founders::generate_key(&workspace, "joiner");
    let token = workspace.run_successfully(&format!("invite --data-dir cluster --vetted {identity}"));
    let joiner_process = workspace
        .spawn_process(&format!("node --data-dir joiner --key joiner.key --listen 127.0.0.1:0 --invite {token}"));
    let joiner = workspace.wait_for_available_replica("joiner")["identity"].as_str().unwrap().to_owned();
    let own_usage = workspace.query_json("usage", "joiner").unwrap();
    assert_eq!(own_usage["revenue_split"], json!({"training": 50, "serving": 25, "holding": 25}));
    assert_eq!(list_fields(&own_usage["volunteers"], "training_tokens"), [0]);
    assert!(own_usage["volunteers"][0]["revenue_per_million_tokens"].as_u64().unwrap() > 1_000_000, "{own_usage}");

    let create_command = |[training, serving, holding]: [u8; 3]| {
        format!(
            "propose revenue-split --training {training} --serving {serving} --holding {holding} --data-dir cluster"
        )
    };
    workspace.assert_failure(&create_command([50, 25, 24]), "must add up to 100%");
    let mut usage = purchase_answer(&workspace, address);
    assert!(compute_increases(&own_usage, &usage, "revenue")[&joiner] > 0, "{usage}");
    // Returns the reports before and after one charge, and its amount.
    let mut purchase_with_split = |split| {
        workspace.run_successfully(&create_command(split));
        let before = query_report(&workspace, "usage");
        assert!(compute_increases(&usage, &before, "revenue").values().all(|amount| *amount == 0));
        usage = purchase_answer(&workspace, address);
        let amount = usage["revenue"].as_u64().unwrap() - before["revenue"].as_u64().unwrap();
        let earnings = compute_increases(&before, &usage, "revenue");
        assert!(earnings.values().sum::<u64>().abs_diff(amount) < earnings.len() as u64, "{usage}");
        (before, usage.clone(), earnings, amount)
    };

    let (before, _, earnings, amount) = purchase_with_split([0, 0, 100]);
    for (identity, earned_amount) in earnings {
        let share = find_row(&before["volunteers"], "identity", &identity).unwrap()["share"].as_f64().unwrap();
        assert!(earned_amount > 0 && (earned_amount as f64 - share * amount as f64).abs() < 1.01, "{before}");
    }

    let (before, after, earnings, _) = purchase_with_split([0, 100, 0]);
    for (identity, served_tokens) in compute_increases(&before, &after, "served_tokens") {
        assert_eq!(earnings[&identity] > 0, served_tokens > 0, "{before} {after}");
    }

    send_signal(joiner_process.get_id(), Signal::KILL);
    wait_until("the killed joiner to lose its share", || {
        find_row(&query_report(&workspace, "usage")["volunteers"], "identity", &joiner).unwrap()["share"] == 0.0
    });
    assert_eq!(purchase_with_split([0, 50, 50]).2[&joiner], 0);
}

#[test]
fn upgrade_keeps_earnings_and_removes_names_from_ledger() {
    let (_lock, workspace) = extract_fixture("v1/finished");
    let expected = workspace.read_json("expected/usage.json");
    let assert_unchanged_usage = || {
        let usage = query_report(&workspace, "usage");
        assert_eq!(usage["revenue_split"], json!({"training": 100, "serving": 0, "holding": 0}));
        for (list, field) in [
            ("members", "member"),
            ("members", "balance"),
            ("volunteers", "revenue"),
            ("volunteers", "training_tokens"),
        ] {
            assert_eq!(list_fields(&usage[list], field), list_fields(&expected[list], field), "{field}");
        }
    };
    assert_unchanged_usage();
    let (mut local, address) = spawn_serving_cluster(&workspace, "");
    wait_until("no file to hold a name", || list_files_with_name(&workspace, "cluster").is_empty());
    assert_unchanged_usage();

    let (proposal, _) = sign_offline(&workspace, "account alice --api-key-file other.key");
    workspace.assert_failure(&format!("submit --data-dir cluster {proposal}"), "needs --data-dir");
    let (proposal, description) = sign_offline(&workspace, "account alice --deposit 5 --data-dir cluster");
    assert!(description.contains("\"alice\""), "{description}");
    workspace.run_successfully(&format!("submit --data-dir cluster {proposal}"));
    assert_eq!(get_balance(&workspace, "alice"), expected["members"][0]["balance"].as_u64().unwrap() + 5);
    purchase_answer(&workspace, address);
    send_signal(local.get_id(), Signal::TERM);
    local.wait_for_exit();
}

/// Calls `stop_gateway` with the first node while 40 clients use it. Once that has exited, returns the `local` process
/// and the number of complete answers.
fn stop_gateway_under_load(workspace: &Workspace, stop_gateway: impl FnOnce(&NodeEntry)) -> (Process, u64) {
    let (local, address) = spawn_serving_cluster(workspace, "--config config.toml --steps 100000 --link 100mbit,80ms");
    workspace.run_successfully("propose account alice --api-key-file alice.key --deposit 100000 --data-dir cluster");
    let (api_key, gateway, answer_count) = (read_api_key(workspace), &workspace.read_nodes()[0], AtomicU64::new(0));
    // Answers of different lengths end at different times, so some charge is always uncommitted.
    let request_answers = |max_token_count: usize| {
        let body = format!(r#"{{"prompt": "The ", "max_tokens": {max_token_count}}}"#);
        let headers = format!("Authorization: Bearer {api_key}\r\nContent-Length: {}", body.len());
        let request = format!("POST /v1/completions HTTP/1.0\r\n{headers}\r\n\r\n{body}");
        while let Ok(mut stream) = TcpStream::connect(address) {
            let mut response = String::new();
            let result = stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut response));
            answer_count.fetch_add(u64::from(result.is_ok() && response.contains("\"usage\"")), Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| {
        (0..40).for_each(|index| drop(scope.spawn(move || request_answers(1 + index % 8))));
        wait_until("100 answers", || answer_count.load(Ordering::Relaxed) >= 100);
        stop_gateway(gateway);
    });
    wait_until("the gateway to exit", || !is_running(gateway.pid));
    (local, answer_count.into_inner())
}

#[test]
fn gateway_that_leaves_charges_every_complete_answer() {
    let workspace = Workspace::new();
    let (_local, answer_count) = stop_gateway_under_load(&workspace, |gateway| send_signal(gateway.pid, Signal::TERM));
    let account = find_row(&query_report(&workspace, "usage")["members"], "member", "alice").unwrap();
    assert_eq!(account["request_count"], answer_count);
}

#[test]
fn gateway_stores_its_charges_before_a_second_signal_ends_it() {
    let (workspace, mut gateway_entry) = (Workspace::new(), None);
    let (_local, answer_count) = stop_gateway_under_load(&workspace, |gateway| {
        // `local` removes an exited node from its list.
        gateway_entry = Some(workspace.read_nodes().remove(0));
        let request = ControlRequest::SetLinkConditions(LinkConditions { partition: 1, ..LinkConditions::default() });
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(ControlClient::query_node::<()>(gateway.data_dir.as_ref(), &request)).unwrap();
        // Two signals of one kind could be merged.
        [Signal::INT, Signal::TERM].into_iter().for_each(|signal| send_signal(gateway.pid, signal));
    });
    let _gateway = workspace.restart_node(&gateway_entry.unwrap());
    // If the lease expires before the restart, the reservations are released before the charges commit.
    let account = wait_for("all charges and the release of all reservations", || {
        let account = find_row(&query_report(&workspace, "usage")["members"], "member", "alice");
        account.filter(|account| {
            account["reserved_tokens"] == 0 && account["request_count"].as_u64() >= Some(answer_count)
        })
    });
    assert_eq!(account["request_count"], answer_count);
}

#[test]
fn gateway_that_is_removed_charges_every_complete_answer() {
    let workspace = Workspace::new();
    let (_local, answer_count) = stop_gateway_under_load(&workspace, |gateway| {
        workspace.run_successfully(&format!("propose remove {} --data-dir cluster", gateway.identity));
    });
    let account = wait_for("the release of all reservations", || {
        let account = find_row(&query_report(&workspace, "usage")["members"], "member", "alice");
        account.filter(|account| account["reserved_tokens"] == 0)
    });
    assert_eq!(account["request_count"], answer_count);
}

#[test]
fn gateway_that_a_copy_replaces_charges_every_complete_answer() {
    let (workspace, mut copy_process) = (Workspace::new(), None);
    let (_local, answer_count) = stop_gateway_under_load(&workspace, |gateway| {
        copy_directory(gateway.data_dir.as_ref(), &workspace.get_path("copy"));
        copy_process = Some(workspace.spawn_process("node --data-dir copy --listen 127.0.0.1:0 --http 127.0.0.1:0"));
    });
    let account = wait_for("the release of all reservations", || {
        let account = find_row(&query_report(&workspace, "usage")["members"], "member", "alice");
        account.filter(|account| account["reserved_tokens"] == 0)
    });
    assert_eq!(account["request_count"], answer_count);
}
