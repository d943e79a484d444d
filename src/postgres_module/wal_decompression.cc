#include "postgres_module/wal_decompression.h"

#include <unistd.h>

#include <cstdlib>
#include <utility>

#include "postgres/compressed_wal.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"

namespace walwitness::postgres_module {
namespace {

const WalReceiverFunctionsType* next_functions = nullptr;
WalReceiverFunctionsType functions;
/// Set only in a WAL receiver that has asked for compression.
ZSTD_DCtx* frame_context = nullptr;
ZSTD_DCtx* stream_context = nullptr;
constinit postgres::WalDecompressor decompressor;
/// In shared memory, and used by one WAL receiver at a time: the previous one found that its
/// segment differs from the witness's, so this one asks for all of the segment.
bool* has_different_segment = nullptr;

/// libpq takes `options` from the environment unless primary_conninfo has them. A WAL receiver
/// connects once, and starts no other program.
void request_compression() {
  frame_context = ZSTD_createDCtx();
  stream_context = postgres::WalDecompressor::create_stream_context();
  const char* options = std::getenv("PGOPTIONS");
  const char* value = psprintf("%s %s", options ? options : "", postgres::kCompressionOption);
  if (!std::exchange(*has_different_segment, false)) {
    value = psprintf("%s %s" UINT64_FORMAT, value, postgres::kStoredEndOption,
                     GetXLogReplayRecPtr(nullptr));
  }
  if (frame_context == nullptr || stream_context == nullptr ||
      setenv("PGOPTIONS", value, /*replace=*/1) != 0) {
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

bool has_digest(const char* wal, const postgres::StoredWalData& stored) {
  uint8 digest[postgres::kWalDigestBytes];
  pg_cryptohash_ctx* hash = pg_cryptohash_create(PG_SHA256);
  const bool is_computed =
      pg_cryptohash_init(hash) == 0 &&
      pg_cryptohash_update(hash, reinterpret_cast<const uint8*>(wal), stored.size) == 0 &&
      pg_cryptohash_final(hash, digest, sizeof digest) == 0;
  pg_cryptohash_free(hash);
  return is_computed && memcmp(digest, stored.digest.data(), sizeof digest) == 0;
}

/// Returns true if the file of `timeline` has that WAL, which is then in `wal`.
bool read_stored_wal(TimeLineID timeline, const postgres::StoredWalData& stored, char* wal) {
  char path[MAXPGPATH];
  XLogFilePath(path, timeline, stored.begin_lsn / wal_segment_size, wal_segment_size);
  const int descriptor = OpenTransientFile(path, O_RDONLY | PG_BINARY);
  if (descriptor < 0) return false;
  const auto offset = static_cast<off_t>(stored.begin_lsn % wal_segment_size);
  const ssize_t read_bytes = pread(descriptor, wal, stored.size, offset);
  CloseTransientFile(descriptor);
  return read_bytes == static_cast<ssize_t>(stored.size) && has_digest(wal, stored);
}

/// A new timeline's first segment begins with the WAL of the timeline that was last replayed.
size_t restore_stored_wal(std::string_view body) {
  const postgres::StoredWalData stored = postgres::parse_stored_wal_data(body);
  char* const output = decompressor.get_output();
  char* wal = output + postgres::kWalDataHeaderBytes;
  TimeLineID replayed_timeline = 0;
  GetXLogReplayRecPtr(&replayed_timeline);
  if (stored.size == 0 || !(read_stored_wal(replayed_timeline, stored, wal) ||
                            read_stored_wal(WalRcv->receiveStartTLI, stored, wal))) {
    *has_different_segment = true;
    ereport(
        ERROR, errcode(ERRCODE_DATA_CORRUPTED),
        errmsg("the WAL at %X/%X in pg_wal is missing or differs from the witness's",
               static_cast<uint32>(stored.begin_lsn >> 32), static_cast<uint32>(stored.begin_lsn)),
        errdetail("The next connection receives the whole segment."));
  }
  memcpy(output, body.data(), postgres::kWalDataHeaderBytes);
  output[0] = postgres::kWalDataType;
  return postgres::kWalDataHeaderBytes + stored.size;
}

size_t decompress_wal(std::string_view body) {
  const postgres::DecompressionResult result =
      decompressor.decompress_body(body, *frame_context, *stream_context);
  if (result.error != nullptr) {
    ereport(ERROR, errcode(ERRCODE_PROTOCOL_VIOLATION),
            errmsg("could not decompress a WAL message of %zu bytes from the witness", body.size()),
            errdetail("%s.", result.error));
  }
  return result.size;
}

int receive_message(WalReceiverConn* connection, char** body, pgsocket* socket) {
  const int body_bytes = (next_functions->walrcv_receive)(connection, body, socket);
  if (frame_context == nullptr || body_bytes <= 0) return body_bytes;
  const std::string_view received(*body, static_cast<size_t>(body_bytes));
  const bool is_stored = received.front() == postgres::kStoredWalDataType;
  if (!is_stored && !postgres::is_compressed_wal_data(received)) return body_bytes;
  *body = decompressor.get_output();
  return static_cast<int>(is_stored ? restore_stored_wal(received) : decompress_wal(received));
}

}  // namespace

void attach_decompression_state() {
  has_different_segment = attach_shared_memory<bool>("walwitness different segment v1",
                                                     [](bool& flag) { flag = false; });
}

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
