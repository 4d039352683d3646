#include "launch/folder/folder_owner.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <fstream>
#include <set>
#include <thread>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "engine/engine.hpp"
#include "launch/ensemble/state_folder.hpp"
#include "launch/link/cipher.hpp"
#include "launch/link/json.hpp"
#include "launch/system/mounts.hpp"
#include "launch/watch/words.hpp"
#include "protocol/disk/names.hpp"
#include "protocol/timing.hpp"

namespace tidelock::launch {
namespace {

using protocol::disk::FileError;

// Each machine locks a byte. They lie past the text, since on SMB a lock keeps readers out.
constexpr off_t kFirstLockedByte = 1 << 30;

constexpr Time kLook = 1s;
// A job that has just been killed holds its ports until its memory has been freed.
constexpr Time kTimeToDie = 2s;
constexpr Time kTimeToResign = 10s;
constexpr Time kTimeToLoseLead = timing::kSilenceLimit + 2s;
constexpr Time kTimeToConfirm = 3 * kConfirmEvery;

// In rising order of what counts, if machines differ.
enum class Sign : std::uint8_t { kDead, kSilent, kFewAlive, kAlive };

struct Owner {
  std::string id;
  std::string key_tag;
  double expel_after_s = 0;
  Strings hosts;
  std::vector<Address> addresses;  // none if they mean nothing to other hosts
  std::string boot;                // of its first host
  bool locks_for_writing = true;   // jobs of the first releases lock for reading
  bool shares_locks = false;       // its first host's mount does
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Owner, id, key_tag, expel_after_s, hosts, addresses, boot)

std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

// A host may have died while it added its line.
Owner parse_owner(Bytes text) {
  Strings lines = split({reinterpret_cast<const char*>(text.data()), text.size()}, "\n");
  const Json first = Json::parse(lines.empty() ? "" : lines[0]);
  Owner owner = first;
  owner.locks_for_writing = first.value("locks_for_writing", false);
  owner.shares_locks = first.value("shares_locks", false);
  for (const std::string& line : std::set(lines.begin() + 1, lines.end())) {
    const Json added = Json::parse(line, nullptr, false);
    if (added.is_object()) owner.addresses.push_back(added);
  }
  return owner;
}

// None if the file is gone. One that says nothing, as on a full disk, is that of a silent job.
std::optional<Owner> read_owner(const Plan& plan, engine::Folder& folder, const std::string& name) {
  try {
    return parse_owner(read_whole(folder, name));
  } catch (const FileError& error) {
    if (error.code() == ENOENT) return std::nullopt;
    throw;
  } catch (const Json::exception&) {
    return Owner{.id = "unknown", .expel_after_s = plan.limits.expel_after_s};
  }
}

// None if the file system does not say.
std::optional<bool> is_locked(const Owner& owner, const engine::Folder& folder,
                              const std::string& name) try {
  // Any user who may read the file can take a read lock.
  flock lock{.l_type = static_cast<short>(owner.locks_for_writing ? F_RDLCK : F_WRLCK)};
  if (fcntl(folder.open_descriptor(name, O_RDONLY).get(), F_OFD_GETLK, &lock) != 0)
    return std::nullopt;
  return lock.l_type != F_UNLCK;
} catch (const FileError&) {
  return std::nullopt;
}

// A lock that is not seen may yet be held on another host, if the file system keeps them apart.
Sign sign_from_lock(const Owner& owner, const engine::Folder& folder, const std::string& name) {
  const std::optional<bool> locked = is_locked(owner, folder, name);
  if (!locked) return Sign::kSilent;
  if (*locked) return Sign::kAlive;
  return owner.boot == boot_id() ? Sign::kDead : Sign::kSilent;
}

// Then whoever has the owner's ports is another job, or has another copy of the folder.
bool is_unlocked_everywhere(const Owner& owner, const engine::Folder& folder,
                            const std::string& name) {
  return owner.shares_locks && !is_locked(owner, folder, name).value_or(true) &&
         shares_locks(mount_of(folder.descriptor()));
}

// One connection to an engine's port. A suspended engine accepts it, and then says nothing.
class Knock {
 public:
  // `if_mute` is the sign that such a port gives.
  Knock(Address address, Sign if_mute) : if_mute_(if_mute) {
    try {
      socket_ = start_connecting(address);
    } catch (const std::system_error& error) {
      end(error.code().value());
    }
  }

  Sign sign() const { return sign_; }
  pollfd wish() const { return {socket_.get(), static_cast<short>(connected_ ? POLLIN : POLLOUT)}; }

  void proceed(const Owner& owner) {
    if (!std::exchange(connected_, true)) {
      const std::string_view hello = engine::kAdminGreeting;
      if (send(socket_.get(), hello.data(), hello.size(), MSG_NOSIGNAL) < 0) return end(errno);
      sign_ = if_mute_;
      return;
    }
    std::array<char, Cipher::kGreetingBytes> more{};
    const ssize_t count = recv(socket_.get(), more.data(), more.size() - greeting_.size(), 0);
    if (count <= 0) return end(0);
    greeting_.append(more.data(), count);
    if (greeting_.size() < more.size()) return;
    sign_ = Cipher::key_tag_in(greeting_) == owner.key_tag ? Sign::kAlive : Sign::kDead;
    socket_.reset();
  }

 private:
  void end(int error) {
    sign_ = error == ECONNREFUSED ? Sign::kDead : Sign::kSilent;
    socket_.reset();
  }

  Sign if_mute_;
  Fd socket_;
  Sign sign_ = Sign::kSilent;
  bool connected_ = false;
  std::string greeting_;
};

// A port that this job has is the other's no longer. But a share knows that only of its own. At the
// rest of its job's ports, a share that waits is as mute as a suspended engine, so the lock
// decides.
Sign sign_from_ports(const Owner& owner, const Plan& plan, bool has_lock) {
  std::set<std::string> own;
  for (const Host& host : plan.hosts) own.insert(to_string(host.address));
  std::vector<Knock> knocks;
  for (const Address address : owner.addresses) {
    const bool is_own = own.contains(to_string(address));
    if (is_own && (!plan.self || to_string(address) == to_string(plan.hosts[0].address))) continue;
    knocks.emplace_back(address, is_own && !has_lock ? Sign::kDead : Sign::kAlive);
  }
  for (const Time deadline = read_clock() + kLook; read_clock() < deadline;) {
    std::vector<pollfd> wishes(knocks.size());
    std::ranges::transform(knocks, wishes.begin(), &Knock::wish);
    if (std::ranges::all_of(wishes, [](const pollfd& each) { return each.fd < 0; })) break;
    poll(wishes.data(), wishes.size(), 100);
    for (std::size_t i = 0; i < knocks.size(); ++i) {
      if (wishes[i].revents != 0) knocks[i].proceed(owner);
    }
  }
  Sign sign = Sign::kDead;
  for (const Knock& knock : knocks) sign = std::max(sign, knock.sign());
  const auto count = [&](Sign each) { return std::ranges::count(knocks, each, &Knock::sign); };
  const bool are_few = sign == Sign::kAlive && count(sign) <= count(Sign::kSilent);
  return are_few && plan.is_ensemble() ? Sign::kFewAlive : sign;
}

// By the file system's clock. The file has to be opened, or NFS would answer from its cache.
std::optional<Time> date_of(const engine::Folder& folder, const std::string& name) try {
  struct stat about {};
  if (fstat(folder.open_descriptor(name, O_RDONLY).get(), &about) != 0) return std::nullopt;
  return about.st_mtim.tv_sec * 1s + about.st_mtim.tv_nsec * 1ns;
} catch (const FileError&) {
  return std::nullopt;
}

// When an ensemble's run last changed its subfolder.
std::optional<Time> date_of_run(const engine::Folder& folder, std::uint32_t run) try {
  engine::Folder own(folder.path_of(name_of(protocol::disk::Tenure{run, 0})));
  const Strings names = own.list();
  return names.empty() ? std::nullopt : date_of(own, names[0]);
} catch (const FileError&) {
  return std::nullopt;
}

std::optional<Time> last_sign(const engine::Folder& folder, const std::string& name,
                              std::uint32_t number) {
  const bool is_ensembles = folder.path_of("").ends_with(std::string("/") + kRunFiles);
  return is_ensembles ? date_of_run(folder, number) : date_of(folder, name);
}

// A job's leader writes to the folder for as long as it has a majority. No firewall hides that.
class WriteWatch {
 public:
  void look(const std::function<std::optional<Time>()>& last_write) {
    const Time now = read_clock();
    const std::optional<Time> date = last_write();
    if (!date) return;
    if (date_ && date != date_) {
      wrote_after = looked_at_;
      wrote_before = read_clock();
    }
    date_ = date;
    looked_at_ = now;
  }

  // Of the last write that was seen, by this host's clock.
  Time wrote_after{};
  Time wrote_before{};

 private:
  std::optional<Time> date_;
  Time looked_at_{};
};

}  // namespace

std::string describe_owner(const Plan& plan, const engine::Folder& folder) {
  Owner owner{.id = plan.job_id(),
              .key_tag = Cipher::key_tag(plan.key),
              .expel_after_s = plan.limits.expel_after_s,
              .boot = boot_id()};
  for (const Host& host : plan.hosts) {
    owner.hosts.push_back(host.name);
    if (!plan.on_loopback()) owner.addresses.push_back(host.address);
  }
  Json line = owner;
  line["locks_for_writing"] = true;
  line["shares_locks"] = shares_locks(mount_of(folder.descriptor()));
  return to_text(line) + "\n";
}

std::string describe_new_owner(const Plan& plan) {
  return plan.on_loopback() ? "" : formatted("\n{}", to_text(plan.hosts.back().address));
}

Fd hold_owner_file(const engine::Folder& folder, const std::string& name, MachineId self) try {
  Fd file = folder.open_descriptor(name, O_WRONLY);
  flock lock{.l_type = F_WRLCK, .l_start = kFirstLockedByte + self, .l_len = 1};
  fcntl(file.get(), F_OFD_SETLK, &lock);  // where there are no locks, nobody asks for one either
  return file;
} catch (const FileError&) {
  return {};  // a host that cannot write the folder is dealt with when it has to
}

std::optional<bool> owner_lives(engine::Folder& folder, const std::string& name) {
  const std::optional<Owner> owner = read_owner({}, folder, name);
  if (!owner) return false;
  const Sign sign = sign_from_lock(*owner, folder, name);
  if (sign == Sign::kAlive) return true;
  if (sign == Sign::kDead && owner->addresses.empty()) return false;
  return std::nullopt;
}

bool shows_living_owner(const Plan& plan, engine::Folder& folder, const std::string& name,
                        std::uint32_t number) {
  if (sign_from_lock({}, folder, name) == Sign::kAlive) return true;
  WriteWatch writes;
  for (Time waited{}; waited < kTimeToLoseLead + kTimeToConfirm; waited += kLook / 10) {
    writes.look([&] { return last_sign(folder, name, number); });
    if (writes.wrote_before != Time{}) return true;
    std::this_thread::sleep_for(kLook / 10);
  }
  return false;
}

void await_end_of_owner(const Plan& plan, engine::Folder& folder, const std::string& name,
                        std::uint32_t number, const Say& say) {
  const Time began = read_clock();
  bool told = false;
  WriteWatch writes;
  for (Time alive_at = began;; std::this_thread::sleep_for(kLook / 10)) {
    const std::optional<Owner> owner = read_owner(plan, folder, name);
    if (!owner) return;
    const Sign lock = sign_from_lock(*owner, folder, name);
    Sign sign =
        owner->addresses.empty() ? lock : sign_from_ports(*owner, plan, lock == Sign::kAlive);
    if (sign >= Sign::kFewAlive && is_unlocked_everywhere(*owner, folder, name)) sign = Sign::kDead;
    const Time now = read_clock();
    writes.look([&] { return last_sign(folder, name, number); });
    alive_at = sign == Sign::kAlive ? now : std::max(alive_at, writes.wrote_before);
    // A firewall can refuse a connection just as a host without the engine does.
    const bool may_write = lock != Sign::kDead && now - alive_at < kTimeToConfirm;
    if (sign == Sign::kDead && !may_write) return;
    // A side of an ensemble that has no majority ends by itself. One that stays has had one since
    // it expelled the rest.
    const Time time_to_die =
        sign == Sign::kAlive ? kTimeToDie : from_seconds(owner->expel_after_s) + kTimeToResign;
    if ((sign >= Sign::kFewAlive && now - began >= time_to_die) ||
        writes.wrote_after - began >= kTimeToLoseLead) {
      throw std::runtime_error(
          formatted("{} is in use by job {}, which is still running{}{}", given_path(plan),
                    owner->id, owner->hosts.empty() ? "" : " on ", list_names(owner->hosts)));
    }
    if (sign != Sign::kSilent) continue;
    if (to_seconds(now - alive_at) >= owner->expel_after_s) return;
    if (may_write || std::exchange(told, true)) continue;
    say(formatted("job {}, which had {}, does not answer; it loses the folder after {} s of that",
                  owner->id, given_path(plan), owner->expel_after_s));
  }
}

}  // namespace tidelock::launch
