//! `shapeshift statement`.

use crate::accounting::{Columns, ReportOptions};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: ReportOptions,
    /// The period's number, from 1. `propose close-period` ends a period. [default: the open period]
    #[arg(long, value_name = "N")]
    period: Option<u64>,
}

const COLUMNS: Columns = Columns {
    members: &[
        "member",
        "request_count",
        "prompt_tokens",
        "completion_tokens",
        "opening_balance",
        "deposited_amount",
        "charged_amount",
        "closing_balance",
    ],
    volunteers: &[
        "identity",
        "training_tokens",
        "served_tokens",
        "opening_unpaid_amount",
        "revenue",
        "paid_amount",
        "closing_unpaid_amount",
    ],
};

pub fn run_command(Arguments { options, period }: Arguments) -> anyhow::Result<()> {
    let (metering, viewer) = options.read_metering()?;
    let mut statement = metering.create_statement(period.unwrap_or(metering.get_open_period()))?;
    viewer.filter_members(&mut statement.members, |row| &mut row.member);
    statement.volunteers.retain(|row| viewer.can_view_volunteer(&row.identity));
    let start = statement.opened_at.as_deref().unwrap_or("the start of the run");
    let end = statement.closed_at.as_deref().unwrap_or("now");
    let heading = format!(
        "period {}, from {start} until {end}: revenue {}; unallocated rounding remainder: opening {}, closing {}",
        statement.period,
        statement.revenue,
        statement.opening_unallocated_revenue,
        statement.closing_unallocated_revenue
    );
    options.print_report(&heading, &statement, &COLUMNS)
}
