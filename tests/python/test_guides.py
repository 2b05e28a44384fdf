"""Founds, joins and uses a run with the commands of docs/founder.md and docs/volunteer.md, one namespace a machine."""

import json
import re
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from machines import Guide, Machine
from namespaces import (
    PUBLIC_ADDRESS,
    Nat,
    create_home,
    create_internet,
    create_namespace,
    create_public_host,
)


class Collective:
    """Three founders without a network, a relay, three public voters, and volunteers behind NAT."""

    def __init__(self, directory: Path, exit_stack: ExitStack) -> None:
        self.founder_guide, self.volunteer_guide = Guide("founder.md"), Guide("volunteer.md")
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

    def create_run(self) -> None:
        guide, founder = self.founder_guide, self.founders[0]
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
        gateway, volunteer = collective.voters[0], collective.open_volunteers[2]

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
        answer = json.loads(gateway.run_command(founder_guide.get_command("^curl")))
        assert answer.get("usage", {}).get("completion_tokens") == 20, answer
        assert answer["step"] >= 20 and answer["epoch"] >= 2
        gateway.wait_for_status(
            lambda _: bool(re.search(r"alice +1 +4 +20 ", gateway.run_command(founder_usage_command)))
        )

        volunteer.run_command(volunteer_guide.get_command("shapeshift pause"))
        gateway.wait_for_status(lambda status: status["stages"][1]["available_replica_count"] == 5)
        volunteer.run_command(volunteer_guide.get_command("shapeshift resume"))
        gateway.wait_for_status(has_all_replicas)
        collective.admit_applicants()

        volunteer.run_command(volunteer_guide.get_command("^mkdir"))
        volunteer.run_command(volunteer_guide.get_command("completions bash"))
        assert founder_guide.unused_commands | volunteer_guide.unused_commands == set()
