#include "postgres_module/wal_decompression.h"

#include <cstdlib>

#include "postgres/compressed_wal.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

const WalReceiverFunctionsType* next_functions = nullptr;
WalReceiverFunctionsType functions;
/// Set only in a WAL receiver that has asked for compression.
ZSTD_DCtx* context = nullptr;
char decompressed_body[postgres::kMaxDecompressedBodyBytes];

/// libpq takes `options` from the environment unless primary_conninfo has them. A WAL receiver
/// connects once, and starts no other program.
void request_compression() {
  context = ZSTD_createDCtx();
  const char* options = std::getenv("PGOPTIONS");
  const char* value = psprintf("%s %s", options ? options : "", postgres::kCompressionOption);
  if (context == nullptr || setenv("PGOPTIONS", value, /*replace=*/1) != 0) {
    ereport(ERROR, errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory"));
  }
}

/// The parameters differ between major versions.
template <typename... Arguments>
WalReceiverConn* connect_to_sender(Arguments... arguments) {
  if (MyBackendType == B_WAL_RECEIVER && settings.compresses_wal && settings.enforce != kDetached) {
    request_compression();
  }
  return (next_functions->walrcv_connect)(arguments...);
}

int receive_message(WalReceiverConn* connection, char** body, pgsocket* socket) {
  const int body_bytes = (next_functions->walrcv_receive)(connection, body, socket);
  if (context == nullptr || body_bytes <= 0 || **body != postgres::kCompressedWalDataType) {
    return body_bytes;
  }
  const postgres::DecompressionResult result = postgres::decompress_wal_data(
      *context, {*body, static_cast<size_t>(body_bytes)}, decompressed_body);
  if (result.error != nullptr) {
    ereport(ERROR, errcode(ERRCODE_PROTOCOL_VIOLATION),
            errmsg("could not decompress a WAL message of %d bytes from the witness", body_bytes),
            errdetail("%s.", result.error));
  }
  *body = decompressed_body;
  return static_cast<int>(result.body_bytes);
}

}  // namespace

// A WAL receiver passes no hook between loading libpqwalreceiver and connecting, so the postmaster
// loads that library for it.
void install_wal_decompression() {
  if (!process_shared_preload_libraries_in_progress) return;
  load_file("libpqwalreceiver", /*restricted=*/false);
  next_functions = WalReceiverFunctions;
  functions = *next_functions;
  functions.walrcv_connect = connect_to_sender;
  functions.walrcv_receive = receive_message;
  WalReceiverFunctions = &functions;
}

}  // namespace walwitness::postgres_module
