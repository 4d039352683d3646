// Preloaded, it makes the boot clock stand still while its process is stopped, as a hypervisor may.
#include <dlfcn.h>

#include <ctime>
#include <mutex>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock, timespec* time) {
  static const auto real = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, __func__));
  if (clock != CLOCK_BOOTTIME) return real(clock, time);
  constexpr long kSecond = 1'000'000'000;
  static std::mutex mutex;
  static long last = 0;
  static long skipped = 0;
  const std::lock_guard lock(mutex);
  real(clock, time);
  const long now = time->tv_sec * kSecond + time->tv_nsec;
  if (last != 0 && now - last > 3 * kSecond) skipped += now - last;
  last = now;
  *time = {(now - skipped) / kSecond, (now - skipped) % kSecond};
  return 0;
}
