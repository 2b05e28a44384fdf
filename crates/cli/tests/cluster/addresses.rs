//! Which addresses nodes bind and contact. Each collective runs in a network namespace without a route out.

use std::time::{Duration, Instant};

use crate::harness::{Process, Workspace, copy_directory, is_running, wait_until};

const IPV4_HOST: &str = "198.51.100.1";
const IPV6_HOST: &str = "[2001:db8::1]";
const NAMESPACE_SCRIPT: &str = r#"
    PATH=$PATH:/usr/sbin
    ip link add name wan type veth peer name router
    ip address add 198.51.100.1/24 dev wan
    ip address add 2001:db8::1/64 dev wan nodad
    for name in lo wan router; do ip link set dev $name up; done
    exec "$@"
"#;

/// Three voters of a run with two stages, in the namespace of a relay that listens on port 3340.
struct Collective {
    relay: Process,
    voters: Vec<Process>,
    workspace: Workspace,
}

impl Collective {
    fn start(host: &str, init_options: &str) -> Self {
        let workspace = Workspace::new();
        let wrapper = ["unshare", "--user", "--map-root-user", "--net", "sh", "-ec", NAMESPACE_SCRIPT, "sh"];
        let mut relay = workspace.spawn_wrapped_process(&wrapper, "relay --listen [::]:3340");
        relay.wait_for_output("Relay listening");
        let mut collective = Self { relay, voters: Vec::new(), workspace };
        let mut options = format!("--config config.toml --dataset dataset --stages 2 --steps 1000000 {init_options}");
        for index in 0..3 {
            let [founder, voter] = ["founder", "voter"].map(|role| collective.generate_key(&format!("{role}-{index}")));
            options += &format!(" --founder {founder} --voter {voter}@{host}:700{index}");
        }
        collective.workspace.run_successfully("prepare --output dataset");
        collective.workspace.run_successfully(&format!("init {options}"));
        for index in 0..3 {
            let options = format!("--genesis genesis.json --dataset dataset --listen {host}:700{index}");
            collective.voters.push(collective.spawn_node(&format!("voter-{index}"), &options));
        }
        collective
    }

    fn generate_key(&self, name: &str) -> String {
        self.workspace.run_successfully(&format!("keygen --output {name}.key")).trim().to_owned()
    }

    fn spawn_process(&self, arguments: &str) -> Process {
        let target = format!("--target={}", self.relay.get_id());
        let wrapper = ["nsenter", &target, "--user", "--net", "--preserve-credentials"];
        self.workspace.spawn_wrapped_process(&wrapper, arguments)
    }

    fn spawn_node(&self, name: &str, options: &str) -> Process {
        self.spawn_process(&format!("node --data-dir {name} --key {name}.key --threads 1 {options}"))
    }

    fn spawn_volunteer(&self, name: &str, options: &str) -> Process {
        let sign_token =
            |command: String| self.workspace.run_successfully(&format!("{command} --genesis genesis.json"));
        let token = sign_token(format!("invite --key founder-0.key --vetted {}", self.generate_key(name)));
        let token = sign_token(format!("sign --key founder-1.key {token}"));
        self.spawn_node(name, &format!("--invite {token} {options}"))
    }

    fn wait_for_steps(&self, name: &str) -> serde_json::Value {
        self.workspace.wait_for_status(name, |status| status["saved_step"].as_u64() >= Some(5))
    }
}

#[test]
fn volunteers_without_options_join_voters_that_have_only_ipv6() {
    let collective = Collective::start(IPV6_HOST, "");
    let _volunteers = ["first", "second", "third"].map(|name| collective.spawn_volunteer(name, ""));
    let addresses = collective.wait_for_steps("first")["addresses"].to_string();
    assert!(addresses.contains(IPV4_HOST) && addresses.contains(IPV6_HOST), "{addresses}");
}

#[test]
fn no_node_connects_to_a_relay_that_only_a_peer_names() {
    let relay_url = format!("http://{IPV4_HOST}:3340");
    let collective = Collective::start(IPV4_HOST, &format!("--relay {relay_url}"));
    let mut other_relay = collective.spawn_process(&format!("relay --listen {IPV4_HOST}:3341"));
    other_relay.wait_for_output("Relay listening");
    let _volunteers = [
        collective.spawn_volunteer("hidden", &format!("--relay-only --advertise {IPV4_HOST}:7010")),
        collective.spawn_volunteer("advertiser", &format!("--advertise http://{IPV4_HOST}:3341")),
        collective.spawn_volunteer("third", ""),
    ];
    let status = collective.wait_for_steps("hidden");

    // The third column is the remote address. A closed connection stays listed for a minute.
    let sockets = std::fs::read_to_string(format!("/proc/{}/net/tcp", other_relay.get_id())).unwrap();
    let count_connections = |port: u16| {
        let remote_addresses = sockets.lines().filter_map(|line| line.split_whitespace().nth(2));
        remote_addresses.filter(|address| address.ends_with(&format!(":{port:04X}"))).count()
    };
    assert!(count_connections(3340) >= 6, "{sockets}");
    assert_eq!(count_connections(3341), 0);
    assert_eq!(status["addresses"], serde_json::json!([relay_url]));
}

#[test]
fn spare_volunteer_replaces_one_that_died_during_formation() {
    let collective = Collective::start(IPV4_HOST, "");
    let victim = collective.spawn_volunteer("victim", "");
    collective.workspace.wait_for_available_replica("victim");
    drop(victim);
    let _volunteers = ["first", "second", "spare"].map(|name| collective.spawn_volunteer(name, ""));
    assert_eq!(collective.wait_for_steps("spare")["stage_index"], 1);
}

#[test]
fn older_of_two_relay_only_processes_exits() {
    let collective = Collective::start(IPV4_HOST, &format!("--relay http://{IPV4_HOST}:3340"));
    let (workspace, older) = (&collective.workspace, collective.spawn_volunteer("older", "--relay-only"));
    workspace.wait_for_status("older", |status| status["is_registered"] == true);
    copy_directory(&workspace.get_path("older"), &workspace.get_path("newer"));
    let newer = collective.spawn_process("node --data-dir newer");
    workspace.wait_for_status("newer", |status| status["is_registered"] == true);
    // With UDP, the older process exits 5 s after it has lost its peers.
    let deadline = Instant::now() + Duration::from_secs(15);
    wait_until("an exit or the deadline", || !is_running(older.get_id()) || Instant::now() > deadline);
    assert!(!is_running(older.get_id()), "the older relay-only process still runs");
    assert!(is_running(newer.get_id()));
}
