#include <dirent.h>
#include <stdio.h>
#include <string.h>

int main(int count, char **words) {
    DIR *folder = opendir(words[1]);
    for (struct dirent *entry; (entry = readdir(folder));)
        if (entry->d_name[strspn(entry->d_name, ".")])
            puts(entry->d_name);
    return 0;
}
