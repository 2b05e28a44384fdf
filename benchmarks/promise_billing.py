"""Bounds what the answers in the record of check_promises.py may cost."""

import math
from collections import Counter

from running_cluster import Record

# A lease lasts 15 s from its last renewal, and is renewed every 5 s.
MIN_LEASE_SECONDS = 10
# The gateway learns of its last write after the client may have read it.
SETTLEMENT_DELAY_SECONDS = 0.1


def count_received_tokens(answers: list[Record], member: str) -> int:
    """Return the sum, over the requests of `member`, of the prompt and the longest received completion."""
    counts: Counter[str] = Counter()
    for answer in answers:
        if answer["member"] == member and answer["tokens"]:
            key = answer["request_id"]
            counts[key] = max(counts[key], len(answer["request"]["prompt"]) + len(answer["tokens"]))
    return counts.total()


def list_due_answers(answers: list[Record], outages: list[Record]) -> list[Record]:
    """Return the finished answers, except those whose settlement a loss of their gateway may have prevented.

    A gateway is lost if the injector ended its process, or paused or partitioned it for as long as a lease. That frees
    only the answers that ended after the gateway's last reservation, because a reservation follows earlier settlements.
    """
    due_answers = [answer for answer in answers if answer["finish_reason"] and not answer["has_timed_out"]]
    for outage in outages:
        if outage["end_time"] - outage["start_time"] < MIN_LEASE_SECONDS:
            continue
        # A process serves for a while after SIGTERM or the start of its clone, and no later process has its URL.
        cutoff_time = math.inf if outage["end_time"] == math.inf else outage["start_time"]
        # A request with an idempotency key may get a stored answer, which needs no reservation.
        reservation_times = (
            answer["start_time"]
            for answer in answers
            if answer["url"] == outage["url"]
            and answer["tokens"]
            and not answer["has_idempotency_key"]
            and answer["end_time"] < cutoff_time
        )
        settled_time = max(reservation_times, default=0) - SETTLEMENT_DELAY_SECONDS
        due_answers = [
            answer
            for answer in due_answers
            if answer["url"] != outage["url"]
            or answer["end_time"] < settled_time
            or answer["start_time"] > outage["end_time"]
        ]
    return due_answers
