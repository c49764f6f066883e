//! A command that was signed before a rejection of its subject never takes effect after that rejection.

use meshpay_ledger::wire::recovery::{RecoveryCommand, RecoveryStep};
use meshpay_ledger::wire::{
    Adjustment, AdjustmentKind, Command, CommandNonce, CommandRequest, DepositId,
};
use meshpay_ledger::{LedgerState, LedgerTime, LogEntry, Operation, Record, RequestError};
use meshpay_protocol::Amount;
use meshpay_protocol::ledger::Epoch;

use crate::fixture::{START, build_deposit, create_identity};

/// A ledger that is reloaded from its encoded records before every operation, as by a new leader.
#[derive(Default)]
struct StoredLedger {
    records: Vec<Vec<u8>>,
    request_count: u8,
}

impl StoredLedger {
    fn load_state(&self) -> LedgerState {
        let records = self.records.iter().map(|bytes| Record::decode(bytes).unwrap());
        LedgerState::load(create_identity(0).key(), records)
    }

    fn sign_command(&mut self, command: Command) -> CommandRequest {
        self.request_count += 1;
        let nonce = CommandNonce([self.request_count; 16]);
        CommandRequest { command, nonce, revision: self.load_state().get_revision() }
    }

    fn deliver_request(&mut self, request: &CommandRequest) -> Result<(), RequestError> {
        let (mut state, time) =
            (self.load_state(), LedgerTime { now: START, ..Default::default() });
        let run_id = self.records.len() as u64;
        let [_, result] = [Operation::StartRun { run_id }, Operation::Command(request)]
            .map(|operation| state.apply_entry(&LogEntry { time, operation }, &create_identity(0)));
        self.records.extend(state.take_changes().iter().map(|(_, record)| record.encode()));
        result.map(drop)
    }

    fn run_command(&mut self, command: Command) -> Result<(), RequestError> {
        let request = self.sign_command(command);
        self.deliver_request(&request)
    }

    fn fund_account(&mut self, id: u8, cents: u64) {
        self.run_command(Command::Deposit(build_deposit(id, &create_identity(1), cents))).unwrap();
    }
}

#[test]
fn delayed_adjustment_stays_rejected_wherever_it_was_signed_among_the_rejected_attempts() {
    let account = create_identity(1).key();
    for kind in [AdjustmentKind::Withdrawal, AdjustmentKind::Debit] {
        for (signed_index, has_revision) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
            let (id, amount, note) = (DepositId([200; 16]), Amount(80), String::new());
            let command = Command::Adjust(Adjustment { id, account, amount, kind, note });
            let (mut ledger, mut requests) = (StoredLedger::default(), Vec::new());
            ledger.fund_account(1, 10);
            for index in 0..3 {
                if index == signed_index {
                    let mut delayed = ledger.sign_command(command.clone());
                    delayed.revision = delayed.revision.filter(|_| has_revision);
                    requests.push(delayed);
                }
                let attempt = ledger.sign_command(command.clone());
                let error = ledger.deliver_request(&attempt).unwrap_err();
                assert!(matches!(error, RequestError::InsufficientBalance { .. }), "{error}");
                requests.push(attempt);
            }
            ledger.fund_account(2, 90);
            for request in &requests {
                assert_eq!(ledger.deliver_request(request), Err(RequestError::Repeated));
            }
            assert_eq!(ledger.load_state().get_balance(&account), Amount(100));
            ledger.run_command(command).unwrap();
            assert_eq!(ledger.load_state().get_balance(&account), Amount(20));
        }
    }
}

#[test]
fn delayed_end_of_a_recovery_stays_rejected_after_its_repeat_was_rejected() {
    let epoch = Epoch([1; 8]);
    let build_step = |step| Command::Recovery(RecoveryCommand::Apply { epoch, step });
    for skips_unheard in [false, true] {
        let mut ledger = StoredLedger::default();
        ledger.fund_account(1, 10);
        let start = RecoveryCommand::Start { previous: None, epoch };
        ledger.run_command(Command::Recovery(start)).unwrap();
        let delayed = ledger.sign_command(build_step(RecoveryStep::End { skips_unheard }));
        let end = build_step(RecoveryStep::End { skips_unheard: false });
        ledger.run_command(end.clone()).unwrap_err();
        let skip = RecoveryStep::SkipAccount(create_identity(1).key());
        ledger.run_command(build_step(skip)).unwrap();
        assert_eq!(ledger.deliver_request(&delayed), Err(RequestError::Repeated));
        ledger.run_command(end).unwrap();
        assert!(!ledger.load_state().is_recovering());
    }
}

#[test]
fn request_that_release_0_5_has_rejected_stays_rejected() {
    let mut ledger = StoredLedger::default();
    ledger.fund_account(1, 100);
    let (id, account, kind) =
        (DepositId([200; 16]), create_identity(1).key(), AdjustmentKind::Debit);
    let adjustment = Adjustment { id, account, amount: Amount(80), kind, note: String::new() };
    let request = ledger.sign_command(Command::Adjust(adjustment));
    // Format 5, and an array of the variant's number and a string of 16 bytes.
    ledger.records.push([&[5, 0x82, 15, 0x50][..], &request.nonce.0].concat());
    assert_eq!(ledger.deliver_request(&request), Err(RequestError::Repeated));
}
