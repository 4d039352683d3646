#include "launch/system/mounts.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/fd.hpp"

namespace tidelock::launch {
namespace {

TEST(Mounts, AreFoundByAnOpenFile) {
  const Fd file(open("/proc/self/stat", O_RDONLY | O_CLOEXEC));
  EXPECT_NE(mount_of(file.get()).find(" - proc "), std::string::npos);
  EXPECT_EQ(mount_of(-1), "");
}

TEST(Mounts, ShareLocksOnlyIfTheirTypeAndOptionsSaySo) {
  const std::string start = "36 35 0:52 / /scratch rw,noatime shared:1 - ";
  for (const char* rest : {"ext4 /dev/sda1 rw", "nfs4 tide:/ rw,local_lock=none,addr=10.9.0.1",
                           "lustre tide@tcp:/s rw,flock"}) {
    EXPECT_TRUE(shares_locks(start + rest)) << rest;
  }
  for (const char* rest :
       {"nfs tide:/ rw,nolock,local_lock=all", "lustre tide@tcp:/s rw,localflock",
        "lustre tide@tcp:/s rw,noflock", "fuse.sshfs tide: rw"}) {
    EXPECT_FALSE(shares_locks(start + rest)) << rest;
  }
  EXPECT_FALSE(shares_locks(""));
}

}  // namespace
}  // namespace tidelock::launch
