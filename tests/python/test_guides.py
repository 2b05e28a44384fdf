"""Runs the commands of docs/guide, one network namespace a machine, and compares what the pages quote with the code."""

import json
import re
import sys
import tarfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from machines import DOCS_DIRECTORY, TIMEOUT_SECONDS, Guide, Machine
from namespaces import (
    PUBLIC_ADDRESS,
    Nat,
    create_home,
    create_internet,
    create_namespace,
    create_public_host,
)
from running_cluster import BINARY

ROOT = DOCS_DIRECTORY.parent


class Collective:
    """Three founders without a network, a relay, three public voters, and volunteers behind NAT."""

    def __init__(self, directory: Path, exit_stack: ExitStack) -> None:
        self.founder_guide, self.volunteer_guide = Guide("guide/founder.md"), Guide("guide/volunteer.md")
        self.customer_guide, self.operations_guide = Guide("guide/customer.md"), Guide("reference/operations.md")
        internet = create_internet(exit_stack)
        self.relay = Machine(internet, directory / "relay")
        offline = create_namespace(internet.wrap_command(["unshare"]), exit_stack)
        self.founders = [Machine(offline, directory / f"founder-{index}") for index in range(3)]
        self.voters = [
            Machine(create_public_host(internet, 101 + index), directory / f"voter-{index}", "node")
            for index in range(3)
        ]
        nats = [Nat.PORT_PRESERVING, Nat.SYMMETRIC, Nat.UDP_BLOCKED] * 3
        volunteers = [
            Machine(create_home(internet, 1 + index, nat).host, directory / f"volunteer-{index}")
            for index, nat in enumerate(nats)
        ]
        self.vetted_volunteers, self.open_volunteers = volunteers[:6], volunteers[6:]
        self.nodes = self.voters + volunteers
        self.applicants = [
            Machine(create_home(internet, 20 + index, nat).host, directory / f"applicant-{index}")
            for index, nat in enumerate([Nat.SYMMETRIC, Nat.UDP_BLOCKED])
        ]
        self.second_machine = Machine(create_home(internet, 30, Nat.PORT_PRESERVING).host, directory / "second-machine")

    def install_archive(self) -> None:
        """The archive has the layout of scripts/build-archives.sh, with a link in place of the large test binary."""
        volunteer, name = self.open_volunteers[0], "shapeshift-0.0.0-x86_64-unknown-linux-gnu"
        link = tarfile.TarInfo(f"{name}/shapeshift")
        link.type, link.linkname = tarfile.SYMTYPE, str(Path(BINARY).absolute())
        with tarfile.open(volunteer.home_directory / f"{name}.tar.gz", "w:gz") as archive:
            archive.addfile(link)
        volunteer.run_command(f"sha256sum {name}.tar.gz > {name}.tar.gz.sha256")
        commands = map(self.volunteer_guide.get_command, ["^sha256sum", "^tar", "^install", "^export"])
        output = volunteer.run_command(" && ".join([*commands, "shapeshift --version", "type -P shapeshift"]))
        assert output.endswith(str(volunteer.home_directory / ".local/bin/shapeshift"))

    def create_run(self) -> None:
        guide, founder = self.founder_guide, self.founders[0]
        assert "tokens/s" in founder.run_command(f"cd {ROOT} && {guide.get_command('estimate')}")
        placeholders = {"RELAY_HOST": PUBLIC_ADDRESS}
        for index in range(3):
            placeholders[f"FOUNDER_{index + 1}"] = self.founders[index].run_command(guide.get_command("keygen"))
            placeholders[f"VOTER_{index + 1}"] = self.voters[index].run_command(guide.get_command("keygen"))
            placeholders[f"HOST_{index + 1}"] = f"198.51.100.{101 + index}"
        self.relay.start_command(guide.get_command("shapeshift relay"))
        (founder.home_directory / "run.toml").write_text(guide.get_code("toml"))
        (founder.home_directory / "corpus.txt").write_text("The quick brown fox jumps over the lazy dog.\n" * 2000)
        founder.run_command(guide.get_command("prepare"))
        summary = founder.run_command(guide.get_command("shapeshift init", **placeholders))
        assert "3 voters and 6 vetted volunteers" in summary
        founder.send_file("genesis.json", *self.founders[1:], *self.voters)
        founder.send_file("dataset", self.voters[0])
        self.voters[0].start_command(guide.get_command("shapeshift node .*--dataset"))
        for voter in self.voters[1:]:
            voter.start_command(guide.get_command("shapeshift node .*:7000$"))

    def admit_vetted_volunteers(self) -> None:
        issuer, signer = self.founders[1:]
        keygen_command = self.volunteer_guide.get_command("keygen")
        public_keys = [volunteer.run_command(keygen_command) for volunteer in self.vetted_volunteers]
        (issuer.home_directory / "keys.txt").write_text("\n".join(public_keys))
        issuer.run_command(self.founder_guide.get_command("--vetted-file"))
        issuer.send_file("half-signed.txt", signer)
        signer.run_command(self.founder_guide.get_command("< half-signed.txt"))
        for volunteer, token in zip(self.vetted_volunteers, signer.read_lines("vetted.txt"), strict=True):
            volunteer.start_command(self.volunteer_guide.get_command("--key volunteer.key", TOKEN=token))

    def admit_open_volunteers(self) -> None:
        """Two of the three can only use the relay."""
        self.founders[0].run_command(self.founder_guide.get_command("> open.txt"))
        tokens = self.founders[0].read_lines("open.txt")
        patterns = ["--relay-only", "--max-upload", "TOKEN --data-dir [^ ]*$"]
        for volunteer, pattern, token in zip(self.open_volunteers, patterns, tokens, strict=False):
            volunteer.start_command(self.volunteer_guide.get_command(pattern, TOKEN=token))

    def admit_applicants(self) -> None:
        """Two founders connect their machines to the internet for the review."""
        guide, reviewers = self.founder_guide, self.founders[:2]
        token = reviewers[0].run_command(guide.get_command("invite --applications"))
        identities = []
        for applicant in self.applicants:
            report = applicant.run_command(self.volunteer_guide.get_command("doctor", TOKEN=token))
            assert "Reachable: yes, through the relay" in report
            applicant.start_command(self.volunteer_guide.get_command("--name", TOKEN=token))
            identities.append(applicant.wait_for_status(lambda status: "pending" in status["activity"])["identity"])
        for reviewer in reviewers:
            reviewer.namespace = self.relay.namespace
        list_command = guide.get_command("applications list")
        self.applicants[0].wait_for_status(
            lambda _: "shares its subnet with members" in reviewers[0].run_command(list_command)
        )
        assert reviewers[1].run_command(list_command).count("the relay hides its address") == 1
        for reviewer in reviewers:
            reviewer.run_command(guide.get_command("applications approve", **{"PUBLIC_KEY...": " ".join(identities)}))
        for applicant in self.applicants:
            applicant.wait_for_status(lambda status: status["is_registered"])

    def add_and_revoke_machine(self) -> None:
        guide, operator, machine = self.operations_guide, self.vetted_volunteers[0], self.second_machine
        operator.run_command(guide.get_command("invite --operator-key"))
        machine.start_command(guide.get_command("shapeshift node", TOKEN=operator.read_lines("machines.txt")[0]))
        status = machine.wait_for_status(lambda status: status["is_registered"])
        operator_status = operator.wait_for_status(lambda _: True)
        assert status["stage_index"] == operator_status["stage_index"]
        exposure_command = guide.get_command("exposure", OPERATOR_PUBLIC_KEY=operator_status["identity"])
        operator.wait_for_status(lambda _: status["identity"] in operator.run_command(exposure_command))
        operator.run_command(guide.get_command("revoke-machine", MACHINE_PUBLIC_KEY=status["identity"]))
        assert machine.process is not None and machine.process.wait(TIMEOUT_SECONDS) == 11

    def run_customer_command(self, command: str) -> str:
        """Run `command` on the gateway's machine, with the variables of the customer's guide."""
        export_command = self.customer_guide.get_command("^export", GATEWAY_URL="http://127.0.0.1:8080")
        return self.voters[0].run_command(f"{export_command}; {command}")

    def execute_proposal(self, propose_command: str) -> None:
        proposer, signer = self.founders[:2]
        proposer.run_command(propose_command)
        proposer.send_file("proposal.txt", signer)
        signer.run_command(self.founder_guide.get_command("< proposal.txt"))
        signer.send_file("signed.txt", self.voters[1])
        self.voters[1].run_command(self.founder_guide.get_command("submit"))

    def change_run(self, action: str) -> None:
        """Execute the guide's example proposal with `action`, a row of its table, in place of `pause`."""
        self.execute_proposal(self.founder_guide.get_command("propose pause", pause=action))

    def wait_for_progress(self, field: str, increment: int) -> None:
        """Wait until every node has seen `field` of the status grow by `increment`."""
        expected_value = self.voters[0].wait_for_status(lambda _: True)[field] + increment
        for node in self.nodes:
            node.wait_for_status(lambda status: status[field] >= expected_value)


def has_all_replicas(status: Any) -> bool:
    return [stage["available_replica_count"] for stage in status["stages"]] == [3, 6, 3]


def test_collective_follows_the_guides(tmp_path: Path) -> None:
    with ExitStack() as exit_stack:
        collective = Collective(tmp_path, exit_stack)
        founder_guide, volunteer_guide = collective.founder_guide, collective.volunteer_guide
        customer_guide = collective.customer_guide
        gateway, volunteer = collective.voters[0], collective.open_volunteers[2]

        collective.install_archive()
        collective.create_run()
        collective.admit_vetted_volunteers()
        collective.admit_open_volunteers()
        collective.wait_for_progress("saved_step", 10)
        assert [node.wait_for_status(has_all_replicas)["stage_index"] for node in collective.open_volunteers] == [1] * 3
        assert "stage 1" in volunteer.run_command(volunteer_guide.get_command("shapeshift status"))

        collective.change_run("rotation-interval 5s")
        collective.wait_for_progress("rotation_count", 2)
        collective.change_run("pause")
        volunteer.wait_for_status(lambda status: status["is_paused"])

        # A restart needs only the directory, although this volunteer's router blocks UDP.
        assert volunteer.interrupt_command() == 0
        collective.change_run("resume")
        volunteer.start_command(volunteer_guide.get_command("node --data-dir"))
        collective.wait_for_progress("saved_step", 10)
        assert volunteer.wait_for_status(has_all_replicas)["training_loss"] < 5.0  # It starts at ln(256) = 5.5.

        collective.execute_proposal(founder_guide.get_command("propose account"))
        collective.founders[0].send_file("alice.api-key", gateway)
        usage_command = founder_guide.get_command("usage")
        founder_usage_command = f"{usage_command} --key {collective.founders[2].home_directory / 'my.key'}"
        gateway.wait_for_status(lambda _: "alice" in gateway.run_command(founder_usage_command))
        assert "alice" not in gateway.run_command(usage_command)
        answer = json.loads(collective.run_customer_command(customer_guide.get_command("/completions")))
        assert answer.get("usage", {}).get("completion_tokens") == 20, answer
        assert answer["step"] >= 20 and answer["epoch"] >= 2
        gateway.wait_for_status(
            lambda _: bool(re.search(r"alice +1 +4 +20 ", gateway.run_command(founder_usage_command)))
        )
        balance = json.loads(collective.run_customer_command(customer_guide.get_command("/balance")))
        assert balance["balance"] == 1_000_000 - 4 * 1 - 20 * 4
        (gateway.home_directory / "chat.py").write_text(customer_guide.get_code("python"))
        collective.run_customer_command(f"{sys.executable} chat.py")
        gateway.wait_for_status(lambda _: bool(re.search(r"alice +2 ", gateway.run_command(founder_usage_command))))

        volunteer.run_command(volunteer_guide.get_command("shapeshift limit"))
        assert "1.0 TB" in volunteer.run_command(volunteer_guide.get_command("shapeshift status"))
        volunteer.run_command(volunteer_guide.get_command("shapeshift pause"))
        gateway.wait_for_status(lambda status: status["stages"][1]["available_replica_count"] == 5)
        volunteer.run_command(volunteer_guide.get_command("shapeshift resume"))
        gateway.wait_for_status(has_all_replicas)
        collective.admit_applicants()
        collective.add_and_revoke_machine()

        volunteer.run_command(volunteer_guide.get_command("^mkdir"))
        volunteer.run_command(volunteer_guide.get_command("completions bash"))
        for guide in [founder_guide, volunteer_guide, customer_guide, collective.operations_guide]:
            assert guide.unused_commands == set()


def test_local_cluster_follows_the_tutorial(tmp_path: Path) -> None:
    tutorial = Guide("guide/tutorial.md", skipped_section="Rehearse a whole run")
    with ExitStack() as exit_stack:
        machine = Machine(create_internet(exit_stack), tmp_path / "home", "demo")
        machine.process = machine.start_process_group(f"exec {tutorial.get_command('shapeshift local')}")
        machine.wait_for_status(lambda status: status["saved_step"] >= 3)
        assert "of 100" in machine.run_command(tutorial.get_command("status"))
        assert machine.run_command(tutorial.get_command("generate"))
        assert json.loads(machine.run_command(tutorial.get_command("^curl")))["usage"]["completion_tokens"] == 40
        assert machine.interrupt_command() == 0
    assert tutorial.unused_commands == set()


def read_rust_sources(pattern: str) -> str:
    """Return the concatenated files that match `pattern`, without comment lines and with continued string literals joined."""
    return re.sub(r"\\\n\s*|(?m:^ *//.*)", "", "".join(path.read_text() for path in ROOT.glob(pattern)))


def test_troubleshooting_quotes_existing_messages() -> None:
    source = read_rust_sources("crates/*/src/**/*.rs")
    first_cells = re.findall(r"^\| (`.*?`) \|", (DOCS_DIRECTORY / "guide/troubleshooting.md").read_text(), re.MULTILINE)
    messages = re.findall("`(.*?)`", " ".join(first_cells))
    assert messages
    patterns = {message: r"\{[^}]*\}".join(map(re.escape, message.split("..."))) for message in messages}
    assert [message for message, pattern in patterns.items() if not re.search(pattern, source)] == []


def test_known_issues_and_limitations_name_every_expected_failure() -> None:
    test_names = set(re.findall(r"fn (known_issue_\w+)", read_rust_sources("crates/**/*.rs")))
    for path in ROOT.glob("tests/python/*.py"):
        test_names.update(re.findall(r"def (test_known_issue_\w+)", path.read_text()))
    text = (ROOT / "README.md").read_text() + (DOCS_DIRECTORY / "limitations.md").read_text()
    assert set(re.findall(r"`(\w*known_issue_\w+)`", text)) == test_names
