/* jemalloc reads this symbol at startup. Freed buffers of any size stay mapped for reuse, and a
 * background thread returns them within seconds of idling. See journal/event-loop.md. */
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,dirty_decay_ms:5000,oversize_threshold:0";
