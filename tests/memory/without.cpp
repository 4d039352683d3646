// without ERROR CALL... -- COMMAND...: runs a command whose processes get ENOSYS or EPERM from the
// named system calls, as on an older or a stricter kernel.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

namespace {

class Filter {
 public:
  explicit Filter(unsigned error) : refusal_(SECCOMP_RET_ERRNO | error) {}

  // All that Linux has gained since 4.18, which RHEL 8 has. New calls are numbered from 424.
  void refuse_newer() {
    load(offsetof(seccomp_data, nr));
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 424, 0, 1));
    steps_.push_back(BPF_STMT(BPF_RET | BPF_K, refusal_));
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3));
    load(offsetof(seccomp_data, args) + 2 * sizeof(__u64));
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 20, 0, 1));  // from MADV_COLD on
    steps_.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL));
  }

  void refuse(unsigned call) {
    load(offsetof(seccomp_data, nr));
    steps_.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    steps_.push_back(BPF_STMT(BPF_RET | BPF_K, refusal_));
  }

  bool install() {
    steps_.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
    const sock_fprog program{static_cast<unsigned short>(steps_.size()), steps_.data()};
    return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
           prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
  }

 private:
  void load(unsigned offset) { steps_.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset)); }

  unsigned refusal_;
  std::vector<sock_filter> steps_;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::map<std::string, unsigned> calls{{"process_vm_readv", SYS_process_vm_readv},
                                              {"process_vm_writev", SYS_process_vm_writev},
                                              {"membarrier", SYS_membarrier},
                                              {"rseq", SYS_rseq}};
  Filter filter(std::string(argv[1]) == "EPERM" ? EPERM : ENOSYS);
  for (argv += 2; std::string(*argv) != "--"; ++argv) {
    if (std::string(*argv) == "newer") {
      filter.refuse_newer();
    } else {
      filter.refuse(calls.at(*argv));
    }
  }
  if (filter.install()) execvp(argv[1], argv + 1);
  perror("without");
  return 1;
}
