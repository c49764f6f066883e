//! `token`.

use meshpay_runtime::model::get_variant_name;
use meshpay_runtime::{TokenFile, TokenScope};
use serde_json::json;

use super::output::format_table;
use super::{Context, Outcome};

#[derive(clap::Args)]
pub struct TokenArgs {
    #[command(subcommand)]
    command: TokenCommand,
}

#[derive(clap::Subcommand)]
enum TokenCommand {
    /// Create a token, and print it
    Create {
        name: String,
        #[arg(long)]
        scope: Scope,
    },
    /// List the tokens, without their secrets
    List,
    /// Make the node refuse a token from now on
    Revoke { name: String },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scope {
    /// Issue and cancel invoices, and read the sales and the balance
    Till,
    /// Only read
    Monitor,
}

pub(super) async fn manage_tokens(context: &Context, args: TokenArgs) -> anyhow::Result<Outcome> {
    let home = context.home.locate_home()?;
    // It names a directory that holds no wallet.
    home.read_token()?;
    let (file, printer) = (TokenFile::new(&home), &context.printer);
    if file.is_copy()? {
        printer.print_note(
            "tokens.toml is a copy, which may hold revoked tokens. None of its tokens is valid: create them again.",
        );
    }
    match args.command {
        TokenCommand::Create { name, scope } => {
            let scope = match scope {
                Scope::Till => TokenScope::Till,
                Scope::Monitor => TokenScope::Monitor,
            };
            let token = file.create_token(name, scope)?;
            let result =
                json!({ "name": token.name, "scope": scope, "token": token.format_secret() });
            printer.print_outcome(&result, || vec![token.format_secret()]);
        }
        TokenCommand::List => {
            let tokens = file.list_tokens()?;
            let result = tokens.iter().map(|it| json!({ "name": it.name, "scope": it.scope }));
            let rows = tokens.iter().map(|it| [it.name.clone(), get_variant_name(it.scope)]);
            printer.print_result(&Vec::from_iter(result), || {
                vec![format_table(["NAME", "SCOPE"], &[], rows)]
            })?;
        }
        TokenCommand::Revoke { name } => {
            file.revoke_token(&name)?;
            printer.print_outcome(&json!({ "name": name }), || vec![format!("Revoked {name}.")]);
        }
    }
    Ok(Outcome::Success)
}
