"""The steps on which benchmarks/check_machines.py may fit gradients."""

import pytest
from check_machines import select_fit_steps


@pytest.mark.parametrize(("step_count", "expected_steps"), [(3_000_000, [900, 3000]), (6_000_000, [900, 3000, 3001])])
def test_gradient_fit_skips_and_reports_steps_above_its_learning_rate(
    step_count: int, expected_steps: list[int], capsys: pytest.CaptureFixture[str]
) -> None:
    config = {"optimizer": {"warmup_fraction": 0.05, "muon_learning_rate": 0.02}, "training": {"steps": step_count}}
    assert select_fit_steps([900, 3000, 3001, 6819], config) == expected_steps
    assert f"NOT CHECKED: the microbatches of {4 - len(expected_steps)} of 4 exported steps" in capsys.readouterr().out
