/// The PostgreSQL server's headers, with C linkage. Include this after any standard header, because
/// it redefines names of the C library.
///
/// `ereport(ERROR)` is a `longjmp`, so no object in this module may have a destructor.
#pragma once

#pragma GCC visibility push(default)
extern "C" {
// clang-format off
#include <postgres.h>
// clang-format on
#include <access/clog.h>
#include <access/commit_ts.h>
#include <access/htup_details.h>
#include <access/parallel.h>
#include <access/relation.h>
#include <access/subtrans.h>
#include <access/transam.h>
#include <access/xact.h>
#include <access/xlog.h>
#include <access/xlog_internal.h>
#include <access/xlogarchive.h>
#include <access/xloginsert.h>
#include <access/xlogrecord.h>
#include <access/xlogrecovery.h>
#include <catalog/dependency.h>
#include <catalog/objectaccess.h>
#include <catalog/partition.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_class.h>
#include <catalog/pg_control.h>
#include <catalog/pg_database_d.h>
#include <catalog/pg_db_role_setting_d.h>
#include <catalog/pg_index.h>
#include <catalog/pg_proc_d.h>
#include <catalog/pg_subscription_rel.h>
#include <catalog/pg_tablespace_d.h>
#include <catalog/storage_xlog.h>
#include <commands/dbcommands_xlog.h>
#include <commands/tablespace.h>
#include <commands/trigger.h>
#include <common/controldata_utils.h>
#include <common/cryptohash.h>
#include <executor/executor.h>
#include <fmgr.h>
#include <libpq/pqformat.h>
#include <miscadmin.h>
#include <nodes/nodeFuncs.h>
#include <optimizer/optimizer.h>
#include <optimizer/planner.h>
#include <parser/analyze.h>
#include <parser/parsetree.h>
#include <postmaster/interrupt.h>
#include <postmaster/pgarch.h>
#include <replication/logicalproto.h>
#include <replication/logicalworker.h>
#include <replication/origin.h>
#include <replication/slot.h>
#include <replication/syncrep.h>
#include <replication/walreceiver.h>
#include <replication/walsender.h>
#include <replication/walsender_private.h>
#include <replication/worker_internal.h>
#include <storage/condition_variable.h>
#include <storage/fd.h>
#include <storage/ipc.h>
#include <storage/latch.h>
#include <storage/lmgr.h>
#include <storage/lwlock.h>
#include <storage/proc.h>
#include <storage/shmem.h>
#include <tcop/pquery.h>
#include <tcop/tcopprot.h>
#include <tcop/utility.h>
#include <utils/acl.h>
#include <utils/backend_status.h>
#include <utils/builtins.h>
#include <utils/fmgroids.h>
#include <utils/guc.h>
#include <utils/inval.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/pg_lsn.h>
#include <utils/pidfile.h>
#include <utils/rel.h>
#include <utils/relmapper.h>
#include <utils/resowner.h>
#include <utils/snapmgr.h>
#include <utils/syscache.h>
#include <utils/timestamp.h>
#include <utils/wait_event.h>
// auth.h and libpq.h need only these names from libpq-be.h, which requires the Kerberos and
// OpenSSL headers.
#define LIBPQ_BE_H
struct ClientSocket;
struct Port;
#include <libpq/auth.h>
#include <libpq/libpq.h>
#if PG_VERSION_NUM >= 160000
#include <utils/guc_hooks.h>
#else
void _PG_init();  // NOLINT(bugprone-reserved-identifier, readability-identifier-naming)
#endif
}
#pragma GCC visibility pop

#if PG_VERSION_NUM < 150000 || PG_VERSION_NUM >= 190000 || !defined(SYNC_STANDBY_DEFINED)
#error "walwitness.so requires PostgreSQL 15.13, 16.9, 17.5, 18.0 or a later minor release"
#endif

namespace walwitness::postgres_module {

/// Has the privileges and the columns that a statement needs of one relation.
#if PG_VERSION_NUM >= 160000
using PermissionEntry = RTEPermissionInfo;
#else
using PermissionEntry = RangeTblEntry;
#endif

/// Before version 16, the server's tree walkers take a function without a prototype.
template <typename Function>
auto adapt_walker(Function* walker) {
#if PG_VERSION_NUM >= 160000
  return walker;
#else
  return reinterpret_cast<bool (*)()>(reinterpret_cast<void (*)()>(walker));
#endif
}

}  // namespace walwitness::postgres_module
