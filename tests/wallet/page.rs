//! The wallet page in Chromium.

pub mod basics;
pub mod faults;
pub mod interruptions;
pub mod languages;
pub mod names;
pub mod outage;
pub mod refills;
pub mod refunds;
pub mod repeats;
pub mod report;
pub mod results;
pub mod scanner;
pub mod shortages;
pub mod statements;
pub mod till;
pub mod undecided_sales;
pub mod updates;
