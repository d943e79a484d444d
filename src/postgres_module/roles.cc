#include "postgres_module/roles.h"

#include "postgres_module/settings.h"
#include "postgres_module/shared_caches.h"

namespace walwitness::postgres_module {
namespace {

bool is_loaded = false;
bool is_superuser = false;
NameData witness_role_name;
Oid witness_role = InvalidOid;
/// A role that is dropped and created again keeps its name, but not its OID.
uint64 role_change_count = 0;
uint64 loaded_change_count = 0;

void count_role_change(Datum /*argument*/, int /*cache_id*/, uint32 /*hash_value*/) {
  ++role_change_count;
}

void refresh_roles() {
  // An open transaction otherwise processes a role change only when it takes a new lock.
  if (is_loaded) AcceptInvalidationMessages();
  if (is_loaded && loaded_change_count == role_change_count &&
      namestrcmp(&witness_role_name, settings.witness_role) == 0) {
    return;
  }
  if (!is_loaded) CacheRegisterSyscacheCallback(AUTHNAME, count_role_change, 0);
  // The lookup can fail, or process another change.
  const uint64 change_count = role_change_count;
  witness_role = get_role_oid(settings.witness_role, /*missing_ok=*/true);
  loaded_change_count = change_count;
  namestrcpy(&witness_role_name, settings.witness_role);
  if (!is_loaded) is_superuser = superuser_arg(GetSessionUserId());
  is_loaded = true;
}

}  // namespace

void load_roles() {
  if (MyBackendType != B_BACKEND && MyBackendType != B_BG_WORKER && !am_walsender) return;
  refresh_roles();
  // A waiting commit cannot read the catalogs.
  pg_atomic_uint32* shared_witness_role = &get_shared_caches().witness_role;
  // A transaction with an ID can see its own change of a role.
  if (!TransactionIdIsValid(GetTopTransactionIdIfAny()) &&
      pg_atomic_read_u32(shared_witness_role) != witness_role) {
    pg_atomic_write_u32(shared_witness_role, witness_role);
  }
}

bool is_witness_role(Oid role) {
  return role == BOOTSTRAP_SUPERUSERID || role == witness_role ||
         (OidIsValid(role) && role == pg_atomic_read_u32(&get_shared_caches().witness_role)) ||
         NameStr(witness_role_name)[0] == '\0';
}

bool is_superuser_login() {
  return is_superuser;
}

}  // namespace walwitness::postgres_module
