//! `name`.

use std::time::Duration;

use serde_json::json;

use super::{Context, Outcome};

#[derive(clap::Args)]
pub struct NameArgs {
    /// The new name, of up to 40 bytes
    name: Option<String>,
    /// Remove the name
    #[arg(long, conflicts_with = "name")]
    remove: bool,
}

pub(super) async fn manage_name(context: &Context, args: NameArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let info = match args.remove || args.name.is_some() {
        true => client.set_name(args.name).await?,
        false => client.get_info().await?,
    };
    context.printer.print_outcome(&json!({ "name": info.name }), || {
        vec![match &info.name {
            Some(name) => format!("Your invoices and your address carry the name \"{name}\"."),
            None => "Your invoices and your address carry no name.".to_owned(),
        }]
    });
    Ok(Outcome::Success)
}
