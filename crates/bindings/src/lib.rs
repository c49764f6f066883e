//! Links the bindings of `meshpay-runtime` into a library that other languages load.

meshpay_runtime::uniffi_reexport_scaffolding!();
