//! Prints the node settings of each emulated machine of a scenario, one JSON object a line, for `scripts/machines`.

use anyhow::{Context, bail};
use shapeshift_protocol::RunConfig;
use shapeshift_testbed::cluster::count_nodes;
use shapeshift_testbed::scenario::Scenario;

fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, path, stage_count] = &arguments[..] else { bail!("usage: list_machines SCENARIO STAGE_COUNT") };
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read SCENARIO {path}"))?;
    let (scenario, mut config) = (toml::from_str::<Scenario>(&text)?, RunConfig::default());
    config.model.stage_count = stage_count.parse().with_context(|| format!("invalid STAGE_COUNT {stage_count}"))?;
    scenario.set_replica_counts(&mut config)?;
    scenario.allow_pinned_draw(&mut config)?;
    scenario.validate(config.model.stage_count, count_nodes(&config))?;
    for (index, profile) in scenario.assign_profiles(count_nodes(&config)).iter().enumerate() {
        println!("{}", serde_json::to_string(&profile.build_settings(scenario.get_pinned_stage(&config, index)))?);
    }
    Ok(())
}
