//! `shapeshift grammar-worker`: the child process in which a gateway runs its customers' grammars.

pub fn run_command() -> anyhow::Result<()> {
    Ok(shapeshift_data::run_grammar_worker()?)
}
