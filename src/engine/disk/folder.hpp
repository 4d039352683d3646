// A checkpoint folder on a real file system. Its files get what the umask allows.
#pragma once

#include "base/fd.hpp"
#include "protocol/disk/files.hpp"

namespace tidelock::engine {

class Folder final : public protocol::disk::Files {
 public:
  // Throws FileError. It stays with this folder, even if another is later given its path.
  explicit Folder(std::string path);

  std::unique_ptr<Output> create(const std::string& name) override;
  void make_folder(const std::string& name) override;
  std::unique_ptr<Input> open(const std::string& name) override;
  std::vector<std::string> list() override;
  void rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync_names() override;
  void require_in_place(const std::string& name) override;
  std::uint64_t random_number() override;
  std::string path_of(const std::string& name) const override;
  std::int64_t seconds_since_1970() const override;

  int descriptor() const { return folder_.get(); }
  std::uint64_t inode() const;
  Fd open_descriptor(const std::string& name, int flags) const;

 private:
  const std::string path_;
  Fd folder_;
};

}  // namespace tidelock::engine
