#pragma once

namespace walwitness::postgres_module {

/// Makes each transaction that writes log under `enforce = allow_data_loss` update
/// kOverrideRecordPath before its reply. The settings alone show no override that has ended.
void install_override_record();

}  // namespace walwitness::postgres_module
