//! `payee add`, `list` and `remove`, and the names of saved payees in other commands.

use anyhow::Context as _;
use meshpay_protocol::NodeKey;
use meshpay_runtime::AddressBook;
use meshpay_runtime::model::{Payee, PayeeRequest};

use super::output::{escape_text, format_table};
use super::{Context, Outcome};

#[derive(clap::Args)]
pub struct PayeeArgs {
    #[command(subcommand)]
    command: PayeeCommand,
}

#[derive(clap::Subcommand)]
enum PayeeCommand {
    /// Save an address under a name, for `meshpay pay NAME AMOUNT`
    Add {
        /// At most 40 characters; it stays on this device
        name: String,
        /// The payee's address (mpa1...)
        address: String,
    },
    /// List the saved payees
    List,
    /// Remove a saved payee
    Remove {
        /// The payee's name
        name: String,
    },
}

pub(super) async fn manage_payees(context: &Context, args: PayeeArgs) -> anyhow::Result<Outcome> {
    let home = context.home.locate_home()?;
    home.require_initialized()?;
    let book = AddressBook::new(&home);
    let print_change = |verb: &str, payee: &Payee| {
        context.printer.print_outcome(payee, || vec![format!("{verb} {}.", format_payee(payee))])
    };
    match args.command {
        PayeeCommand::Add { name, address } => {
            print_change("Saved", &book.save_payee(&PayeeRequest { name, address })?);
        }
        PayeeCommand::List => {
            let payees = book.list_payees()?;
            let rows =
                payees.iter().map(|it| [it.short_address.to_string(), escape_text(&it.name)]);
            context
                .printer
                .print_result(&payees, || vec![format_table(["NODE", "NAME"], &[], rows)])?;
        }
        PayeeCommand::Remove { name } => {
            let payee = book.list_payees()?.into_iter().find(|payee| payee.has_name(&name));
            let payee = payee.with_context(|| format!("no payee is named {name:?}"))?;
            book.remove_payee(payee.key)?;
            print_change("Removed", &payee);
        }
    }
    Ok(Outcome::Success)
}

fn format_payee(payee: &Payee) -> String {
    format!("{} ({})", escape_text(&payee.name), payee.short_address)
}

/// The saved payees, for commands that also work without them.
pub(super) struct Payees(Vec<Payee>);

impl Payees {
    /// Warns of an unreadable address book, which must not prevent a payment.
    pub fn load(context: &Context) -> anyhow::Result<Self> {
        let payees = AddressBook::new(&context.home.locate_home()?).list_payees();
        let warn = |error: &_| context.printer.print_note(&format!("warning: {error}"));
        Ok(Self(payees.inspect_err(warn).unwrap_or_default()))
    }

    /// Returns the address of the payee named `target`, or else `target`.
    pub fn resolve_target(&self, target: String) -> String {
        self.0.iter().find(|payee| payee.has_name(&target)).map_or(target, |it| it.address.clone())
    }

    /// Formats the short address of `key`, with its name if it has one.
    pub fn format_node(&self, key: NodeKey) -> String {
        let payee = self.0.iter().find(|payee| payee.key == key);
        payee.map_or_else(|| key.to_address().to_string(), format_payee)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A real collision takes about 2^24 keys, so the entry is given the other key's short address.
    #[test]
    fn name_matches_the_whole_key_and_not_the_short_address() {
        let (key, other_key) = (NodeKey([1; 32]), NodeKey([2; 32]));
        let short_address = other_key.to_address();
        let payee = Payee { name: "Water".into(), address: String::new(), short_address, key };
        let payees = Payees(vec![payee]);
        assert_eq!(payees.format_node(key), format!("Water ({short_address})"));
        assert_eq!(payees.format_node(other_key), short_address.to_string());
    }
}
