#include "postgres_module/roles.h"

#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

bool is_loaded = false;
bool is_superuser = false;
NameData witness_role_name;
Oid witness_role = InvalidOid;

}  // namespace

void load_roles() {
  if (MyBackendType != B_BACKEND && MyBackendType != B_BG_WORKER && !am_walsender) return;
  if (is_loaded && namestrcmp(&witness_role_name, settings.witness_role) == 0) return;
  witness_role = get_role_oid(settings.witness_role, /*missing_ok=*/true);
  namestrcpy(&witness_role_name, settings.witness_role);
  if (!is_loaded) is_superuser = superuser_arg(GetSessionUserId());
  is_loaded = true;
}

bool is_witness_role(Oid role) {
  return role == BOOTSTRAP_SUPERUSERID || role == witness_role ||
         NameStr(witness_role_name)[0] == '\0';
}

bool is_superuser_login() {
  return is_superuser;
}

}  // namespace walwitness::postgres_module
