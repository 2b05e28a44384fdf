//! `shapeshift usage`.

use shapeshift_protocol::metering::UsageReport;

use crate::accounting::{Columns, ReportOptions};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: ReportOptions,
}

const COLUMNS: Columns = Columns {
    members: &[
        "member",
        "request_count",
        "prompt_tokens",
        "completion_tokens",
        "reserved_tokens",
        "token_quota",
        "charged_amount",
        "balance",
    ],
    volunteers: &[
        "identity",
        "training_tokens",
        "served_tokens",
        "share",
        "revenue",
        "paid_amount",
        "unpaid_amount",
        "revenue_per_million_tokens",
    ],
};

pub fn run_command(Arguments { options }: Arguments) -> anyhow::Result<()> {
    let (metering, viewer) = options.read_metering()?;
    let mut report = metering.create_report();
    viewer.filter_members(&mut report.members, |row| &mut row.member);
    report.volunteers.retain(|row| viewer.can_view_volunteer(&row.identity));
    let UsageReport { revenue, unallocated_revenue, prices, revenue_split, .. } = report;
    let heading = format!(
        "revenue {revenue}; unallocated rounding remainder: {unallocated_revenue}; price per token: prompt {}, \
         completion {}; revenue split: {revenue_split}",
        prices.prompt, prices.completion
    );
    options.print_report(&heading, &report, &COLUMNS)
}
