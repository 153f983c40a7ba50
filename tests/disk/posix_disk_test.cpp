// No test can cut this machine's power, so these watch the syncs that reach the C library.
#include "io/disk/posix_disk.h"

#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "log/rig/files.h"

namespace {

namespace fs = std::filesystem;

std::vector<std::string> synced;  // Each path, and for a folder the names that were in it.
int next_error = 0;

int note_sync(int fd) {
  if (next_error != 0) {
    errno = std::exchange(next_error, 0);
    return -1;
  }
  const fs::path path = fs::read_symlink(fmt::format("/proc/self/fd/{}", fd));
  std::string& entry = synced.emplace_back(path.filename());
  std::error_code not_a_folder;
  for (const auto& child : fs::directory_iterator(path, not_a_folder)) {
    entry += "/" + child.path().filename().string();
  }
  return 0;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chooses these names.
extern "C" int __wrap_fsync(int fd) { return note_sync(fd); }
extern "C" int __wrap_fdatasync(int fd) { return note_sync(fd); }
// NOLINTEND(bugprone-reserved-identifier)

namespace leash::io {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

template <typename T>
std::string error_of(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

class RealDisk : public testing::Test {
 protected:
  void SetUp() override { synced.clear(); }

  log::rig::ScratchFolder scratch;
  fs::path folder = scratch.path() / "log";
  std::unique_ptr<Disk> disk = make_disk(folder).value();
};

TEST_F(RealDisk, SyncsEachNewFolderIntoItsParent) {
  ASSERT_TRUE(make_disk(folder / "a/b/"));
  EXPECT_THAT(synced, ElementsAre(EndsWith("/log"), "log/a", "a/b", "b"));
}

TEST_F(RealDisk, KeepsTheModeOfAFolderThatItDidNotMake) {
  const auto mode_after = [&](const char* name, int mode, const char* inner) {
    fs::create_directories(folder / name / inner);
    fs::permissions(folder / name, static_cast<fs::perms>(mode));
    EXPECT_TRUE(make_disk(folder / name));
    return static_cast<int>(fs::status(folder / name).permissions());
  };
  EXPECT_EQ(mode_after("partition", 0775, "lost+found"), 0775);
  EXPECT_EQ(mode_after("var-log", 0755, "apt"), 0755);
  EXPECT_EQ(mode_after("tmp", 01777, ""), 01777);
}

TEST_F(RealDisk, ExtendsOnlyAFileThatIsThere) {
  EXPECT_FALSE(disk->extend("x"));
  ASSERT_TRUE(disk->create("x").value()->append("ab"));
  ASSERT_TRUE(disk->extend("x").value()->append("cd"));
  EXPECT_EQ(disk->read("x", 0, 9), "abcd");
}

TEST_F(RealDisk, SyncsWhatAKilledWriterMayHaveLeftUnsynced) {
  ASSERT_TRUE(disk->create("x"));
  disk.reset();
  synced.clear();
  ASSERT_TRUE(make_disk(folder));
  EXPECT_THAT(synced, ElementsAre(EndsWith("/log"), "log/x"));
}

TEST_F(RealDisk, SyncsTheFolderAfterACreateAndARename) {
  const std::unique_ptr<File> file = disk->create("x").value();
  ASSERT_TRUE(file->append("hello"));
  ASSERT_TRUE(file->sync());
  ASSERT_TRUE(disk->rename("x", "y"));
  EXPECT_THAT(synced, ElementsAre("log/x", "x", "log/y"));
  EXPECT_EQ(disk->read("y", 1, 100).value(), "ello");
}

TEST_F(RealDisk, ReportsAFailedSyncAndRepeatsOnlyAnInterruptedOne) {
  const std::unique_ptr<File> file = disk->create("x").value();
  next_error = EINTR;
  EXPECT_TRUE(file->sync());
  next_error = EIO;
  EXPECT_THAT(error_of(file->sync()), EndsWith("log/x: Input/output error"));
  next_error = EIO;
  EXPECT_THAT(error_of(disk->create("y")), EndsWith("log: Input/output error"));
  next_error = ENOSPC;
  EXPECT_THAT(error_of(disk->rename("x", "z")), HasSubstr("No space left"));
}

TEST_F(RealDisk, ReportsAWriteThatOnlyPartlyFits) {
  const std::unique_ptr<File> file = disk->create("x").value();
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{4, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  const Result<> written = file->append("hello");
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_THAT(error_of(written), HasSubstr("File too large"));
}

TEST_F(RealDisk, AppendsIntoReservedSpaceAndTrimsItOnClosing) {
  std::unique_ptr<File> file = disk->create("x").value();
  ASSERT_TRUE(file->append("hel"));
  file->reserve(4096);
  ASSERT_TRUE(file->append("lo"));
  EXPECT_EQ(disk->read("x", 0, 5).value(), "hello");
  file.reset();
  EXPECT_EQ(disk->read("x", 0, 100).value(), "hello");
}

TEST_F(RealDisk, SaysHowToLetAServiceWriteWhereItMayOnlyRead) {
  next_error = EROFS;
  EXPECT_THAT(error_of(disk->create("x")), HasSubstr("add the folder to ReadWritePaths="));
}

TEST_F(RealDisk, HasOneWriterAndAnyNumberOfReaders) {
  EXPECT_THAT(error_of(make_disk(folder)), HasSubstr("already has a writer"));
  EXPECT_TRUE(open_disk(folder));
  disk.reset();
  EXPECT_TRUE(make_disk(folder));
}

TEST_F(RealDisk, AForkedChildKeepsNoLock) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  disk.reset();
  // The writer starts a worker, and is killed. The worker lives until the pipe is closed.
  if (fork() == 0) {
    const auto writer = make_disk(folder).value();
    const auto file = writer->create("x").value();
    std::array<int, 2> begun{};
    char byte = 0;
    if (pipe(begun.data()) != 0 || fork() == 0) {
      for (const int end : {begun[1], pipe_ends[1]}) close(end);
      _exit(static_cast<int>(read(pipe_ends[0], &byte, 1)));
    }
    close(begun[1]);
    _exit(static_cast<int>(read(begun[0], &byte, 1)));
  }
  wait(nullptr);
  EXPECT_FALSE(open_disk(folder).value()->being_written("x"));
  EXPECT_EQ(error_of(make_disk(folder)), "no error");
  for (const int end : pipe_ends) close(end);
}

TEST_F(RealDisk, IsNotMadeOfAFolderThatMayNotBeWritten) {
  disk.reset();
  fs::permissions(scratch.path(), fs::perms(0755));
  fs::permissions(folder, fs::perms(0555));
  const int before = setfsuid(65534);  // Root may write anywhere. Others stay who they are.
  const std::string error = error_of(make_disk(folder));
  setfsuid(before);
  EXPECT_THAT(error, HasSubstr("chown"));
}

TEST_F(RealDisk, ListsOnlyFilesAndNeverOverwrites) {
  log::rig::put(*disk, "b", "22");
  log::rig::put(*disk, "a", "1");
  fs::create_directory(folder / "lost+found");
  EXPECT_THAT(error_of(disk->create("a")), HasSubstr("File exists"));
  EXPECT_EQ(log::rig::files_of(*disk), (log::rig::Files{{"a", "1"}, {"b", "22"}}));
  EXPECT_EQ(disk->size_of("b").value(), 2);
  EXPECT_EQ(disk->size_of("c").value(), std::nullopt);
  EXPECT_THAT(error_of(open_disk(folder / "c")), HasSubstr("No such file"));
}

}  // namespace
}  // namespace leash::io
