//! The types that a record embeds with their postcard bytes, because a signature, a hash or a text
//! format covers those bytes. Their encodings may gain variants, and never change otherwise.

use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::embedded;
use crate::funding::{FundingClose, FundingCondition, FundingEntry, FundingSet, OpenedCondition};
use crate::ledger::Signed;
use crate::message::{VoucherCommit, VoucherOffer};
use crate::state::{Opening, Operation, SignedState};
use crate::text::Contact;
use crate::{Condition, Credential, Proof, Receipt, TermsBlinding};

macro_rules! embed_types {
    ($($type:ident $(<$parameter:ident>)?),* $(,)?) => {$(
        impl<C $(, $parameter: Serialize)?> Encode<C> for $type $(<$parameter>)? {
            fn encode<W: Write>(
                &self,
                encoder: &mut Encoder<W>,
                context: &mut C,
            ) -> Result<(), encode::Error<W::Error>> {
                embedded::encode(self, encoder, context)
            }
        }

        impl<C $(, $parameter: DeserializeOwned)?> Decode<'_, C> for $type $(<$parameter>)? {
            fn decode(decoder: &mut Decoder<'_>, context: &mut C) -> Result<Self, decode::Error> {
                embedded::decode(decoder, context)
            }
        }
    )*};
}

embed_types!(Condition, Proof, Receipt, TermsBlinding);
embed_types!(Opening, Operation, SignedState);
embed_types!(FundingClose, FundingCondition, FundingEntry, FundingSet, OpenedCondition);
embed_types!(VoucherCommit, VoucherOffer);
embed_types!(Contact, Credential, Signed<T>);
