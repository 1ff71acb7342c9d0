<!-- Builds with Debian's packages alone: mvn -s settings-debian.xml package -->
<settings>
  <offline>true</offline>
  <localRepository>/usr/share/maven-repo</localRepository>
</settings>
