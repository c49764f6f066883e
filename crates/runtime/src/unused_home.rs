//! The operator's access to a home that has not moved to its device yet.

use meshpay_protocol::ledger::ChannelList;

use crate::files::{lock_home, read_bytes};
use crate::{Home, HomeError};

impl Home {
    /// Takes over the ledger's fields of `current`, unless the wallet was restored or its node has
    /// run. Such a list records what the store may lack, so only the node changes it.
    pub fn update_unused_channel_list(&self, current: ChannelList) -> Result<(), HomeError> {
        let path = self.get_channel_list_path();
        if self.get_data_directory().exists() || !path.exists() {
            return Ok(());
        }
        let _lock = lock_home(self.get_directory())?;
        let (earlier, copy_marker) = ChannelList::decode_with_copy_marker(&read_bytes(&path)?)
            .map_err(HomeError::wrap_invalid(&path))?;
        if earlier.is_restored || earlier.has_store || copy_marker.is_some_and(|id| id.number > 0) {
            return Ok(());
        }
        self.write_channel_list(&ChannelList {
            ledger_key: current.ledger_key,
            ledger_time: current.ledger_time,
            account_balance: current.account_balance,
            channels: current.channels,
            credential: current.credential,
            ..earlier
        })
    }
}
